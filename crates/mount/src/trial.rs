//! Switches for measurements only, from `DEPUTY_TRIAL`.

use std::sync::LazyLock;

pub(crate) struct Trial {
    pub(crate) yields: bool,
    pub(crate) is_quick: bool,
    pub(crate) workers: Option<usize>,
    pub(crate) spin_us: u64,
    pub(crate) readers: usize,
    pub(crate) no_visits: bool,
    pub(crate) no_follow: bool,
    pub(crate) no_push: bool,
    pub(crate) always_spins: bool,
    pub(crate) sizes: bool,
}

pub(crate) static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let text = std::env::var("DEPUTY_TRIAL").unwrap_or_default();
    let has = |word| text.split(',').any(|it| it == word);
    let number = |word: &str| text.split(',').find_map(|it| it.strip_prefix(word)?.parse::<usize>().ok());
    Trial {
        yields: has("yield"),
        is_quick: has("quick"),
        workers: number("workers="),
        spin_us: number("spin=").unwrap_or(100) as u64,
        readers: number("readers=").unwrap_or(1),
        no_visits: has("novisits"),
        no_follow: has("nofollow"),
        no_push: has("nopush"),
        always_spins: has("always"),
        sizes: has("sizes"),
    }
});
