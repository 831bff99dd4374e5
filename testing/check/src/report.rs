//! What a run says, on standard output and in `report.txt` beside its logs: a rare failure must not scroll away.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;

#[derive(Clone)]
pub(crate) struct Report(Arc<File>);

impl Report {
    pub(crate) fn create(dir: &Path) -> anyhow::Result<Report> {
        let path = dir.join("report.txt");
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Report(Arc::new(file)))
    }

    /// Neither a full disk nor a closed pipe keeps the text from the other place.
    pub(crate) fn say(&self, text: impl Display) {
        self.keep(&text);
        let _ = writeln!(io::stdout(), "{text}");
    }

    /// For what reaches the terminal in another way.
    pub(crate) fn keep(&self, text: impl Display) {
        let _ = (&*self.0).write_all(format!("{text}\n").as_bytes());
    }

    pub(crate) fn keep_panics(&self) {
        let (report, print) = (self.clone(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            report.keep(panic);
            print(panic);
        }));
    }
}
