# Passes
