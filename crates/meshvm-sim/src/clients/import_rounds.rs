//! Rounds of imports of several batches. Each attempt imports other values, so a late batch of an interrupted one shows.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_client::Client;
use meshvm_protocol::Record;
use rand::Rng;
use serde_json::{Value, json};

use super::Context;
use super::command::collect_lines;
use super::records::{Line, import_blocks};
use crate::violation::require;
use crate::workload::{decode_document, encode_document};
use crate::{Scenario, Violation};

const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(3);
/// The share of the seeds that have import rounds.
const SEED_SHARE: f64 = 0.4;
/// The share of the rounds that the nodes read from a URL.
const URL_SHARE: f64 = 0.4;
const PREFIX: &str = "import/";

impl Context {
    /// Runs rounds on the same records until the faults end.
    pub(super) async fn run_import_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        let (mut expected, attempt_count) = (BTreeMap::<_, Value>::new(), Cell::new(0));
        for round_index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let draw_name = |_| {
                let random = &mut self.get_scheduler().random;
                (format!("{PREFIX}{}", random.random_range(0..3)), format!("k{}", random.random_range(0..4)))
            };
            let names: Vec<_> = (0..12).map(draw_name).collect();
            let (is_merge, block_length) = (self.draw_bool(0.3), if self.draw_bool(0.5) { 3 } else { names.len() });
            let field = format!("round{}", round_index % 3);
            let build_lines = || {
                let lines = names.iter().cloned().enumerate().map(|(row_index, (partition, key))| Line {
                    partition,
                    key,
                    value: json!({&field: [attempt_count.get(), row_index]}),
                });
                Vec::from_iter(lines)
            };
            let import = async |client: Client| {
                attempt_count.set(attempt_count.get() + 1);
                import_blocks(&client, build_lines().chunks(block_length), is_merge).await
            };
            let mut is_stored = true;
            if self.draw_bool(URL_SHARE) {
                attempt_count.set(attempt_count.get() + 1);
                is_stored = self.import_from_url(&build_lines(), is_merge).await?;
            } else {
                let summary =
                    self.prepare_import(format!("import of round {round_index}"), names.len()).repeat(import).await?;
                require!(
                    summary.record_count == names.len() as u64,
                    CommandsKeepPromises,
                    "{names:?} gave {summary:?}"
                );
            }
            for Line { partition, key, value } in build_lines().into_iter().filter(|_| is_stored) {
                match expected.entry((partition, key)).or_default() {
                    stored if is_merge => stored[&field] = value[&field].clone(),
                    stored => *stored = value,
                }
            }
            self.sleep_randomly(ROUND_INTERVAL_MAX).await;
            self.check_imported_records(&expected).await?;
            self.count_event("import rounds");
        }
        let records = expected.into_iter().map(|(name, value)| (name, encode_document(&value)));
        self.history.borrow_mut().imported_records.extend(records);
        Ok(())
    }

    async fn check_imported_records(&self, expected: &BTreeMap<(String, String), Value>) -> Result<(), Violation> {
        let uses_cut = self.draw_bool(0.5);
        let export = async |client: Client| {
            collect_lines(if uses_cut { client.export_records(PREFIX) } else { client.export_current_records(PREFIX) })
                .await
        };
        let decode_record = |Record { partition, key, value }| Line { partition, key, value: decode_document(&value) };
        let lines: Vec<Line> = match if self.draw_bool(0.15) { self.export_to_url(PREFIX).await? } else { None } {
            Some(records) => records.into_iter().map(decode_record).collect(),
            None => self.prepare_command("export of the imports").repeat(export).await?,
        };
        let line_count = lines.len();
        let records = BTreeMap::from_iter(lines.into_iter().map(|line| ((line.partition, line.key), line.value)));
        let is_equal = line_count == expected.len() && records == *expected;
        require!(is_equal, LateRequestsAreHarmless, "the imports left {records:?}, expected {expected:?}");
        Ok(())
    }
}
