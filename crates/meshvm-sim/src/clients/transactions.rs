//! The clients that import and read the records of the transaction workload.

use std::time::Duration;

use futures::future::{try_join_all, try_join3};
use meshvm_protocol::{Record, RecordQuery};
use meshvm_serializability::{IMPORTED_KEY, LOG_PREFIX, LogRead};

use super::Context;
use super::records::Line;
use crate::workload::encode_document;
use crate::{Scenario, Violation};

const REQUEST_INTERVAL_MAX: Duration = Duration::from_millis(300);

impl Context {
    pub(super) async fn import_transaction_records(&self, scenario: &Scenario) -> Result<(), Violation> {
        let records = scenario.transactions.build_initial_records().into_iter();
        let lines = Vec::from_iter(records.map(|((partition, key), value)| Line { partition, key, value }));
        if lines.is_empty() { Ok(()) } else { self.import_lines(&lines).await }
    }

    /// Reads every partition's logs, exports, and imports a record that programs read, until the faults end.
    pub(super) async fn access_transaction_records(&self, scenario: &Scenario) -> Result<(), Violation> {
        let workload = &scenario.transactions;
        if workload.partition_count == 0 {
            return Ok(());
        }
        let readers = (0..workload.partition_count).map(async |index| {
            while self.get_time() < scenario.heal_time {
                self.sleep_randomly(REQUEST_INTERVAL_MAX).await;
                self.read_logs(workload.format_partition(index)).await?;
            }
            Ok(())
        });
        let importer = async {
            let import_id = self.open_import(&workload.format_partition(0)).await?;
            for batch_index in (0..).take_while(|_| self.get_time() < scenario.heal_time) {
                let (partition, value) = (workload.format_partition(0), encode_document(&batch_index));
                let record = Record { partition, key: IMPORTED_KEY.into(), value };
                let sent_time = self.get_time();
                self.import_batch(import_id, batch_index, vec![record]).await?;
                self.history.borrow_mut().import_periods.push(sent_time..self.get_time());
                self.sleep_randomly(REQUEST_INTERVAL_MAX).await;
            }
            Ok(())
        };
        try_join3(try_join_all(readers), importer, self.run_exports(scenario)).await.map(drop)
    }

    async fn read_logs(&self, partition: String) -> Result<(), Violation> {
        let sent_time = self.get_time();
        let query =
            RecordQuery { partition: Some(partition.clone()), key_prefix: LOG_PREFIX.into(), ..Default::default() };
        let keys = self.read_records(query).await?.into_iter().map(|record| record.key).collect();
        let read = LogRead { partition, sent_time, received_time: self.get_time(), keys };
        self.history.borrow_mut().log_reads.push(read);
        Ok(())
    }
}
