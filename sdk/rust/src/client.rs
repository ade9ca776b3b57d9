use std::sync::Arc;
use std::time::Duration;

use crate::error::{Result, ask, c_text};
use crate::handle::{Handle, millis};
use crate::receipt::take_json;
use crate::{Entry, Feed, Receipt, Stream, ffi};

/// A session with a network. Keep one for each process. It closes once its clones, streams, tickets and feeds are all dropped.
#[derive(Clone, Debug)]
pub struct Client(Arc<Handle>);

impl Client {
    /// Connects to every operator. `genesis` is the text of `genesis.json`.
    pub fn connect(genesis: &str, timeout: Duration) -> Result<Client> {
        Client::connect_via(genesis, &[], timeout)
    }

    /// Connects to followers in place of the operators. Such a node sees your calls first, and can delay them.
    pub fn connect_via(genesis: &str, relays: &[&str], timeout: Duration) -> Result<Client> {
        let genesis = c_text("the genesis", genesis)?;
        let relays = relays.iter().map(|url| c_text("a relay's URL", url)).collect::<Result<Vec<_>>>()?;
        let urls: Vec<_> = relays.iter().map(|url| url.as_ptr()).collect();
        // SAFETY: the texts end with a zero byte, and outlive the call.
        let connect = |id: &mut _, error: &mut _| unsafe { ffi::tw_connect(genesis.as_ptr(), urls.as_ptr(), urls.len(), millis(timeout), id, error) };
        Ok(Client(Arc::new(Handle::open(None, connect)?)))
    }

    /// Opens a stream whose calls expire after 2 s. Keep one for each trader.
    pub fn stream(&self) -> Result<Stream> {
        self.stream_with_lifetime(Duration::ZERO)
    }

    /// Opens a stream whose calls expire after `lifetime`. Zero gives the default.
    pub fn stream_with_lifetime(&self, lifetime: Duration) -> Result<Stream> {
        let lifetime_ms = millis(lifetime).try_into().unwrap_or(u32::MAX);
        Ok(Stream(Arc::new(Handle::open(Some(&self.0), |id, error| ffi::tw_stream_open(self.0.id, lifetime_ms, id, error))?)))
    }

    /// Carries a pass, as `tidewater pass issue` printed it. To renew it, carry its successor at any time.
    pub fn carry(&self, pass: &str) -> Result<()> {
        let pass = c_text("the pass", pass)?;
        // SAFETY: the text ends with a zero byte.
        ask((), |(), error| unsafe { ffi::tw_carry(self.0.id, pass.as_ptr(), error) })
    }

    /// Gives the calls a second that the nodes allow this client, if they limit it.
    pub fn allowance(&self) -> Option<f64> {
        ask(0.0, |rate, error| ffi::tw_allowance(self.0.id, rate, error)).ok().filter(|rate| *rate > 0.0)
    }

    /// Waits for the outcome of any ID, whoever sent it.
    pub fn outcome(&self, id: &[u8; 32], timeout: Duration) -> Result<Receipt> {
        let mut entry = Entry::default();
        let json = take_json(|json, error| ffi::tw_await(self.0.id, id, millis(timeout), &mut entry, json, error))?;
        Ok(Receipt { entry, json })
    }

    /// Reads every position from one on, with no gap or repeat, through failures and outages.
    pub fn follow(&self, from: u64) -> Result<Feed> {
        Ok(Feed(Handle::open(Some(&self.0), |id, error| ffi::tw_follow(self.0.id, from, id, error))?))
    }

    /// Reads the calls of one account, with proof that none is missing. Use [`connect_via`](Self::connect_via), with followers.
    pub fn select_account(&self, account: &[u8; 32], from: u64) -> Result<Feed> {
        Ok(Feed(Handle::open(Some(&self.0), |id, error| ffi::tw_select_account(self.0.id, account, from, id, error))?))
    }

    /// Reads in the same way the calls whose payloads begin with a topic's two bytes, big-endian.
    pub fn select_topic(&self, topic: u16, from: u64) -> Result<Feed> {
        Ok(Feed(Handle::open(Some(&self.0), |id, error| ffi::tw_select_topic(self.0.id, topic, from, id, error))?))
    }

    /// Drops every connection now, which ends all waits.
    pub fn close(&self) {
        ffi::tw_free(self.0.id.0);
    }
}
