//! Finding a service's addresses, though a name server may be silent.
//!
//! A lookup then takes longer than a connection is given. So it goes on by itself, and its answer is kept for later connections.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use rustc_hash::FxHashMap;

/// If a lookup takes longer, connections go by the last answer.
const PATIENCE: Duration = Duration::from_secs(1);

type Answer = Result<Vec<SocketAddr>, Arc<io::Error>>;
type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Spreads connections over all of a service's addresses.
#[derive(Clone)]
pub(crate) struct Resolver {
    /// It blocks.
    look_up: Arc<LookUp>,
    /// A node knows only its store, and whoever gives it keys.
    hosts: Arc<Mutex<FxHashMap<String, Host>>>,
}

#[derive(Default)]
struct Host {
    last_answer: Option<Vec<SocketAddr>>,
    /// There is one at a time, and all who wait share it.
    lookup: Option<(Instant, Shared<BoxFuture<'static, Answer>>)>,
}

impl Default for Resolver {
    fn default() -> Resolver {
        Resolver {
            look_up: Arc::new(|name| Ok((name, 0).to_socket_addrs()?.collect())),
            hosts: Arc::default(),
        }
    }
}

impl Resolver {
    async fn addresses(self, name: String) -> Answer {
        let (last_answer, (began, lookup)) = {
            let mut hosts = self.hosts.lock();
            let host = hosts.entry(name.clone()).or_default();
            let lookup = host.lookup.get_or_insert_with(|| (Instant::now(), self.start_lookup(name)));
            (host.last_answer.clone(), lookup.clone())
        };
        let Some(last_answer) = last_answer else { return lookup.await };
        match tokio::time::timeout_at((began + PATIENCE).into(), lookup).await {
            Ok(Ok(fresh)) => Ok(fresh),
            Ok(Err(_)) | Err(_) => Ok(last_answer),
        }
    }

    fn start_lookup(&self, name: String) -> Shared<BoxFuture<'static, Answer>> {
        let Resolver { look_up, hosts } = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let answer = look_up(&name);
            let mut hosts = hosts.lock();
            let host = hosts.entry(name).or_default();
            host.lookup = None;
            answer.inspect(|it| host.last_answer = Some(it.clone()))
        });
        task.map(|ended| ended.map_err(io::Error::from).flatten().map_err(Arc::new)).boxed().shared()
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let addresses = self.clone().addresses(name.as_str().to_owned());
        Box::pin(async move {
            let mut addresses = addresses.await?;
            fastrand::shuffle(&mut addresses);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn an_answer_that_comes_too_late_for_one_connection_serves_the_next_until_there_is_another() {
        let (answer, answers) = channel();
        let answers = Mutex::new(answers);
        let look_up = Arc::new(move |_: &str| answers.lock().recv().map_err(io::Error::other));
        let (resolver, runtime) =
            (Resolver { look_up, hosts: Arc::default() }, tokio::runtime::Runtime::new().unwrap());
        let connect = |patience| {
            let found =
                async { tokio::time::timeout(patience, resolver.clone().addresses("store".into())).await };
            runtime.block_on(found).ok().map(Result::unwrap)
        };
        assert_eq!(connect(Duration::from_millis(10)), None);
        for port in [1, 2] {
            let addresses = vec![SocketAddr::from(([127, 0, 0, 1], port))];
            answer.send(addresses.clone()).unwrap();
            while resolver.hosts.lock()["store"].lookup.is_some() {
                std::thread::yield_now();
            }
            assert_eq!(connect(Duration::from_secs(60)), Some(addresses));
        }
        drop(answer);
    }
}
