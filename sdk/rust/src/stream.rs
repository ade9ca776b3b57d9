use std::sync::Arc;
use std::time::Duration;

use crate::error::{Result, ask};
use crate::handle::{Handle, millis};
use crate::receipt::take_json;
use crate::{Entry, Key, Receipt, ffi};

/// One transaction for a [`Stream`].
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    /// Signs it.
    pub key: &'a Key,
    /// What it says.
    pub payload: &'a [u8],
    /// Zero takes the default, which rises with each call.
    pub nonce: u64,
}

impl<'a> Call<'a> {
    /// Makes a call with the default nonce.
    pub fn new(key: &'a Key, payload: &'a (impl AsRef<[u8]> + ?Sized)) -> Call<'a> {
        Call { key, payload: payload.as_ref(), nonce: 0 }
    }
}

/// Sends one trader's calls, of any of its accounts. No call takes a position before an earlier one, whatever faulty operators do.
#[derive(Clone, Debug)]
pub struct Stream(pub(crate) Arc<Handle>);

impl Stream {
    /// Sends calls after all earlier ones, and returns at once. They take consecutive positions or none, and must fit in one
    /// bundle: 1,024 calls and 256 KiB. If it fails, none was sent.
    pub fn send(&self, calls: &[Call]) -> Result<Ticket> {
        self.launch(calls, None)
    }

    /// Sends cancels. They leave at once, even in an overload, and are not part of the stream's order.
    /// To cancel an order that has no position yet, use [`send_after`](Self::send_after).
    pub fn send_urgent(&self, calls: &[Call]) -> Result<Ticket> {
        self.launch(calls, Some(ffi::Id::default()))
    }

    /// Sends urgent calls that come after those of `order`.
    pub fn send_after(&self, order: &Ticket, calls: &[Call]) -> Result<Ticket> {
        self.launch(calls, Some(order.handle.id))
    }

    fn launch(&self, calls: &[Call], urgent_after: Option<ffi::Id>) -> Result<Ticket> {
        let view =
            |call: &Call| ffi::Call { key: call.key.handle.id, payload: call.payload.as_ptr(), payload_size: call.payload.len(), nonce: call.nonce };
        let (views, count): (Vec<_>, _) = (calls.iter().map(view).collect(), calls.len());
        // SAFETY: the views and their payloads outlive the call, which copies them.
        let handle = Handle::open(Some(&self.0), |id, error| unsafe {
            match urgent_after {
                None => ffi::tw_send(self.0.id, views.as_ptr(), count, id, error),
                Some(after) => ffi::tw_send_urgent(self.0.id, after, views.as_ptr(), count, id, error),
            }
        })?;
        Ok(Ticket { handle, count })
    }
}

/// Stands for the calls of one send. Dropping it recalls nothing, unless the client closes with it.
#[derive(Debug)]
pub struct Ticket {
    handle: Handle,
    count: usize,
}

const OPEN: &str = "a ticket is open, and knows its length";

impl Ticket {
    /// Gives the nonce of each call, by which a venue may name an order.
    pub fn nonces(&self) -> Vec<u64> {
        // SAFETY: the vector has room for count values.
        ask(vec![0; self.count], |to, error| unsafe { ffi::tw_ticket_nonces(self.handle.id, to.as_mut_ptr(), self.count, error) }).expect(OPEN)
    }

    /// Gives the ID of each call. An ID depends on the whole bundle, so calls that are still gathering leave now.
    pub fn ids(&self) -> Vec<[u8; 32]> {
        // SAFETY: the vector has room for count values.
        ask(vec![[0; 32]; self.count], |to, error| unsafe { ffi::tw_ticket_ids(self.handle.id, to.as_mut_ptr(), self.count, error) }).expect(OPEN)
    }

    /// Waits for the one outcome of the calls, and gives the entry of each.
    pub fn wait(&self) -> Result<Vec<Entry>> {
        self.wait_timeout(Duration::MAX)
    }

    /// Waits for at most `timeout`. The error is then [`Unknown`](crate::ErrorKind::Unknown), and you may wait again.
    pub fn wait_timeout(&self, timeout: Duration) -> Result<Vec<Entry>> {
        let entries = vec![Entry::default(); self.count];
        // SAFETY: the vector has room for count values.
        ask(entries, |to, error| unsafe { ffi::tw_wait(self.handle.id, millis(timeout), to.as_mut_ptr(), self.count, error) })
    }

    /// Waits, and gives a proof for each call. Building those costs more than all the rest of a send.
    pub fn receipts(&self) -> Result<Vec<Receipt>> {
        let prove = |(index, entry)| Ok(Receipt { entry, json: take_json(|json, error| ffi::tw_receipt(self.handle.id, index, json, error))? });
        self.wait()?.into_iter().enumerate().map(prove).collect()
    }
}
