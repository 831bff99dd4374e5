//! The options that set a quota, for `deputy quota` and `deputy run`.

use deputy_client::Limits;
use deputy_cluster::parse_size;
use serde::{Deserialize, Serialize};

const NONE: &str = "none";

#[derive(Clone, Copy, clap::Args, Serialize, Deserialize)]
pub(crate) struct LimitArgs {
    /// The most files, directories and symbolic links that DIR's tree may have, or `none`
    #[arg(long, value_name = "N", value_parser = |text: &str| Limit::parse(text, str::parse))]
    files: Option<Limit>,
    /// The most that the sizes of its files may add up to, as in 20G, or `none`
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| Limit::parse(text, parse_size))]
    bytes: Option<Limit>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Limit {
    most: Option<u64>,
}

impl Limit {
    fn parse<E>(text: &str, number: impl Fn(&str) -> Result<u64, E>) -> Result<Limit, E> {
        (text != NONE).then(|| number(text)).transpose().map(|most| Limit { most })
    }
}

impl LimitArgs {
    /// Unless neither is given.
    pub(crate) fn get(self) -> Option<Limits> {
        let limits = Limits { files: self.files.map(|it| it.most), bytes: self.bytes.map(|it| it.most) };
        (limits != Limits::default()).then_some(limits)
    }
}
