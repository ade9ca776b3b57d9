use std::ffi::{CStr, CString, c_int};
use std::fmt;

use crate::ffi;

/// What an error says of the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// They never left, so you can safely place them again.
    NotSent,
    /// Operators have proved that they can get no position. You can safely place them again.
    Never,
    /// The wait ended, but they may still be ordered. Do not place them again: wait again, or ask [`Client::outcome`](crate::Client::outcome).
    Unknown,
    /// The feed had no new page in time.
    Timeout,
    /// An argument is wrong, so trying again cannot help. Nothing was sent.
    Invalid,
    /// Anything else, such as nodes that cannot be reached, or a pruned position. Nothing was sent.
    Failed,
}

/// Why something failed.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Error {
    /// What you may do next.
    pub kind: ErrorKind,
    /// A name from `docs/errors.md`, or empty.
    pub code: String,
    /// The cause, for people.
    pub message: String,
}

/// The result of this crate's functions.
pub type Result<T> = std::result::Result<T, Error>;

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

/// Calls a function of the library that fills in `out`.
pub(crate) fn ask<T>(mut out: T, function: impl FnOnce(&mut T, &mut ffi::Error) -> c_int) -> Result<T> {
    let mut error = ffi::Error { code: [0; _], message: [0; _] };
    let kind = match function(&mut out, &mut error) {
        0 => return Ok(out),
        1 => ErrorKind::NotSent,
        2 => ErrorKind::Never,
        3 => ErrorKind::Unknown,
        4 => ErrorKind::Timeout,
        5 => ErrorKind::Invalid,
        _ => ErrorKind::Failed,
    };
    let text = |bytes| CStr::from_bytes_until_nul(bytes).unwrap_or_default().to_string_lossy().into_owned();
    Err(Error { kind, code: text(&error.code), message: text(&error.message) })
}

pub(crate) fn c_text(name: &str, text: &str) -> Result<CString> {
    CString::new(text).map_err(|_| Error { kind: ErrorKind::Invalid, code: String::new(), message: format!("{name} holds a zero byte") })
}
