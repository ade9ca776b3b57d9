package protocol

// ReleaseVersion is the version of the program and of all its clients.
const ReleaseVersion = "0.7.0"
