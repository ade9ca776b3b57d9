# One window in place of the governor and the bound
