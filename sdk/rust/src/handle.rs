use std::ffi::c_int;
use std::sync::Arc;
use std::time::Duration;

use crate::error::{Result, ask};
use crate::ffi;

/// Something that the library has open. It keeps its client open too.
#[derive(Debug)]
pub(crate) struct Handle {
    pub id: ffi::Id,
    _parent: Option<Arc<Handle>>,
}

impl Handle {
    pub fn open(parent: Option<&Arc<Handle>>, function: impl FnOnce(&mut ffi::Id, &mut ffi::Error) -> c_int) -> Result<Handle> {
        Ok(Handle { id: ask(ffi::Id::default(), function)?, _parent: parent.cloned() })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        ffi::tw_free(self.id.0);
    }
}

/// Rounds a timeout up to milliseconds. The library waits for ever on one that is very long.
pub(crate) fn millis(timeout: Duration) -> i64 {
    timeout.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(i64::MAX)
}
