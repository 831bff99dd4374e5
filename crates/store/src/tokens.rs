//! Proving that the servers see what a mount writes.
//!
//! An overlay, a mirror or a fresh copy shows all that the servers have written, and keeps a mount's writes to itself. So the
//! mount writes a *token*, an empty object with a new name, and has a server look for it. Uploads count only in a
//! [location](Location) where one has been found.
//!
//! No overlay covers a bucket, and a token takes several round trips there. So its uploads wait for none until some have been missed.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::TokenVerdict;
use futures_util::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot, watch};

use crate::backend::Location;
use crate::key::nonce;
use crate::store::Objects;
use crate::{Store, StoreError};

/// A server that lacks the store says nothing. After so long, all are asked.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
/// A collector may delete a token before it is looked for, but not so many in a row.
const MISSES: usize = 3;
/// For so long after those, no more are written.
const MISSES_BELIEVED_FOR: Duration = Duration::from_secs(2);
/// A finder looks for so many at once. The others will be asked for again.
const MAX_LOOKS: usize = 32;

/// Which servers are to look for a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookers {
    One,
    All,
}

/// A mount's side.
pub struct Tokens {
    objects: Arc<Objects>,
    ask: Box<dyn Fn(u64, Lookers) + Send + Sync>,
    unanswered: Mutex<FxHashMap<u64, oneshot::Sender<bool>>>,
    found_in: watch::Sender<Option<Location>>,
    /// `None` unless the latest verdict is that the servers don't see them.
    missed_at: Mutex<Option<Instant>>,
}

impl Tokens {
    pub fn new(objects: Arc<Objects>, ask: Box<dyn Fn(u64, Lookers) + Send + Sync>) -> Tokens {
        let (unanswered, found_in, missed_at) = Default::default();
        Tokens { objects, ask, unanswered, found_in, missed_at }
    }

    pub fn are_missed(&self) -> bool {
        self.missed_at.lock().is_some()
    }

    /// Fails unless a server has found a token in the `location` of a write, or anywhere if that is yet to come.
    pub async fn check(self: &Arc<Tokens>, location: Option<Location>) -> Result<(), StoreError> {
        match &mut *self.missed_at.lock() {
            None if self.objects.is_service() => return Ok(()),
            None => {}
            Some(at) if at.elapsed() < MISSES_BELIEVED_FOR => return Err(self.unseen()),
            Some(at) => *at = Instant::now(),
        }
        let will_do = |found: Location| location.is_none_or(|it| it == found);
        let mut found_in = self.found_in.subscribe();
        // The store may answer very late for an earlier token, so nobody waits for that alone.
        match select(pin!(found_in.wait_for(|it| it.is_some_and(will_do))), pin!(self.show_apart())).await {
            Either::Right((Ok(other), _)) if !will_do(other) => {
                Err(self.objects.error("it was replaced after a write"))
            }
            Either::Right((shown, _)) => shown.map(drop),
            Either::Left(_) => Ok(()),
        }
    }

    /// Its own task deletes the token, even if the caller has lost interest.
    async fn show_apart(self: &Arc<Tokens>) -> Result<Location, StoreError> {
        tokio::spawn(self.clone().show()).await.map_err(|error| self.objects.error(error))?
    }

    /// Returns where a server has found one.
    pub async fn show(self: Arc<Tokens>) -> Result<Location, StoreError> {
        for _ in 0..MISSES {
            let token = nonce();
            let shown = self.objects.in_time(self.write_and_ask(token)).await.flatten();
            self.unanswered.lock().remove(&token);
            self.objects.delete_token(token);
            if let Some(location) = shown? {
                *self.missed_at.lock() = None;
                self.found_in.send_replace(Some(location));
                return Ok(location);
            }
        }
        *self.missed_at.lock() = Some(Instant::now());
        self.found_in.send_replace(None);
        Err(self.unseen())
    }

    /// `None` if a server has missed it.
    async fn write_and_ask(&self, token: u64) -> Result<Option<Location>, StoreError> {
        let location = self.objects.write_token(token).await?;
        let ((sender, mut answer), mut lookers) = (oneshot::channel(), Lookers::One);
        self.unanswered.lock().insert(token, sender);
        loop {
            (self.ask)(token, std::mem::replace(&mut lookers, Lookers::All));
            if let Ok(is_found) = tokio::time::timeout(ANSWER_PATIENCE, &mut answer).await {
                return Ok((is_found == Ok(true)).then_some(location));
            }
        }
    }

    pub fn on_answer(&self, token: u64, verdict: TokenVerdict) {
        if let Some(sender) = self.unanswered.lock().remove(&token) {
            if verdict != TokenVerdict::Found {
                self.objects.doubt_address();
            }
            _ = sender.send(verdict != TokenVerdict::Missed);
        }
    }

    fn unseen(&self) -> StoreError {
        self.objects.error("the servers don't see what is written to it here; is it an overlay or a copy?")
    }
}

/// A server's side.
pub struct TokenFinder {
    store: Store,
    turns: Arc<Semaphore>,
}

impl TokenFinder {
    pub fn new(store: Store) -> TokenFinder {
        TokenFinder { store, turns: Semaphore::new(MAX_LOOKS).into() }
    }

    /// Looks in the background, and tells `done` whether it is there. If that can't be told, `done` is dropped.
    pub fn look_for(&self, token: u64, done: impl FnOnce(TokenVerdict) + Send + 'static) {
        let Ok(turn) = self.turns.clone().try_acquire_owned() else { return };
        let objects = self.store.objects.clone();
        self.store.runtime().spawn(async move {
            let look = async {
                let is_found = objects.find_token(token).await?;
                objects.probe().await?;
                Ok(if !is_found {
                    TokenVerdict::Missed
                } else if objects.is_address_doubted() {
                    TokenVerdict::FoundInDoubt
                } else {
                    TokenVerdict::Found
                })
            };
            _ = objects.in_time(look).await.flatten().map(done);
            drop(turn);
        });
    }
}
