//! A feed that keeps sending rows after an import with a higher epoch of its writer has succeeded.

use std::io::Write;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, retry_command};
use crate::history::FencedFeed;
use crate::lines::Record;

const PARTITION_COUNT: usize = 8;
/// The time in which the feed may open on the shards of its first rows.
const FENCE_DELAY: Duration = Duration::from_millis(700);
const CURRENT_VALUE: &str = "current";

/// Runs the feed of `writer`, with which its partitions start, and adds their final records to the history.
pub(crate) fn run_fenced_feed(writer: String, clients: &Clients<'_>) -> Result<()> {
    let format_rows = |partition_count: usize, value: &str| -> String {
        let build_record = |index| json!({"partition": format!("{writer}{index}"), "key": "row", "value": value});
        (0..partition_count).map(|index| format!("{}\n", build_record(index))).collect()
    };
    let mut command = clients.build_command(&["import", "-", "--writer", &writer, "--epoch", "1"])?;
    let mut feed = clients.scope.spawn_process(command.stdin(Stdio::piped()).stdout(Stdio::null()))?;
    let mut input = feed.stdin.take().expect("stdin is piped");
    // A write fails if the feed has ended, which a fault or the fence can cause.
    let _ = input.write_all(format_rows(PARTITION_COUNT / 2, "first").as_bytes());
    thread::sleep(FENCE_DELAY);
    fs_err::write(
        clients.scope.directory().join(format!("{writer}.jsonl")),
        format_rows(PARTITION_COUNT, CURRENT_VALUE),
    )?;
    retry_command::<Value>(clients, &format!("import --json {writer}.jsonl --writer {writer} --epoch 2"), 0, drop)?;
    let _ = input.write_all(format_rows(PARTITION_COUNT, "late").as_bytes());
    drop(input);
    clients.wait_for_process(&mut feed, &mpsc::channel().1, None)?;
    let mut values = Vec::new();
    retry_command::<Record>(clients, &format!("export --partitions {writer}"), 0, |lines| {
        values = lines.into_iter().map(|(_, record)| record.value).collect();
    })?;
    clients.lock_history().fenced_feeds.push(FencedFeed { writer, has_succeeded: feed.wait()?.success(), values });
    Ok(())
}

pub(crate) fn check_fenced_feeds(feeds: &[FencedFeed]) -> Verdict {
    let mut verdict = Verdict::new(Promise::LowerEpochsStoreNothing);
    for FencedFeed { writer, has_succeeded, values } in feeds {
        if *has_succeeded {
            verdict.report(format!("the feed of {writer} succeeded with rows that followed a higher epoch"));
        }
        if *values != [CURRENT_VALUE; PARTITION_COUNT] {
            verdict.report(format!("the partitions of {writer} have the values {values:?}"));
        }
    }
    verdict.evidence = format!("{} feeds", feeds.len());
    verdict
}

#[test]
fn checker_reports_a_late_row_and_a_successful_feed() {
    let count_violations = |has_succeeded, last_value: &str| {
        let mut values = vec![json!(CURRENT_VALUE); PARTITION_COUNT];
        values[PARTITION_COUNT - 1] = json!(last_value);
        check_fenced_feeds(&[FencedFeed { writer: "feed".to_owned(), has_succeeded, values }]).violation_count
    };
    assert_eq!(count_violations(false, CURRENT_VALUE), 0);
    assert_eq!((count_violations(true, CURRENT_VALUE), count_violations(false, "late")), (1, 1));
}
