//! Runs every file in `scripts/`, and compares what happens with the transcript in it.

use anyhow::{Context, Result, bail};
use datadriven::TestCase;
use deputy_transcripts::{Detail, Script};

fn run_step(script: &mut Option<Script>, step: &mut TestCase) -> Result<String> {
    let transcript = match step.directive.as_str() {
        "setup" => {
            let shards = step.try_take_arg("shards")?.unwrap_or(1);
            script.get_or_insert_with(|| Script::new(shards)).set_up(&step.input)?;
            String::new()
        }
        "run" => {
            let detail = match (step.take_flag("quiet")?, step.take_flag("renewals")?) {
                (false, false) => Detail::Messages,
                (true, false) => Detail::Results,
                (false, true) => Detail::Renewals,
                (true, true) => bail!("a quiet step shows no renewals"),
            };
            script.as_mut().context("a script begins with `setup`")?.run(&step.input, detail)?
        }
        other => bail!("no such step: `{other}`"),
    };
    step.expect_empty()?;
    Ok(transcript)
}

#[test]
fn scripts_match_their_transcripts() {
    let mut files = 0;
    datadriven::walk("scripts", |file| {
        let mut script = None;
        file.run(|step| run_step(&mut script, step).map_err(|error| format!("{error:#}")));
        files += 1;
    });
    assert!(files > 0, "no script was found");
}
