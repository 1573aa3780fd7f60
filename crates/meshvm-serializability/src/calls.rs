//! Concurrent calls that take tickets from one record, some of them with a start timeout. Each program runs once, either as
//! its call or, if that has expired, in a retry.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use serde_json::{Value, json};

use crate::undo::RecordName;

const SOURCE: &str = "from meshvm import add, atomic, get, hop, put

DECORATOR
def main(request):
    hop(request['job'] + '/tickets')
    ticket = (get('last') or 0) + 1
    put('last', ticket)
    for index in range(request['hop_count']):
        hop(request['job'] + '/' + str(index))
    hop(request['job'] + '/runs')
    add(request['id'], 'count', 1)
    return ticket
";
const HOP_COUNT_MAX: u32 = 12;

#[derive(Clone)]
pub struct PlannedCall {
    pub id: String,
    pub input: String,
    pub start_timeout: Option<Duration>,
}

#[derive(Clone)]
pub struct CallJob {
    pub name: String,
    is_atomic: bool,
    pub calls: Vec<PlannedCall>,
}

impl CallJob {
    pub fn generate(name: &str, call_count: usize, random: &mut impl Rng) -> Self {
        let is_atomic = random.random_bool(0.7);
        let create_call = |index: usize| {
            let id = index.to_string();
            let input = json!({"job": name, "id": id, "hop_count": random.random_range(0..=HOP_COUNT_MAX)}).to_string();
            let start_timeout = random.random_bool(0.6).then(|| Duration::from_millis(1 << random.random_range(0..11)));
            PlannedCall { id, input, start_timeout }
        };
        Self { name: name.to_owned(), is_atomic, calls: (0..call_count).map(create_call).collect() }
    }

    pub fn build_source(&self) -> String {
        SOURCE.replace("DECORATOR", if self.is_atomic { "@atomic" } else { "" })
    }

    /// `lines` has the result of each call, in their order. With `may_expire`, they precede the retry.
    pub fn check_results(
        &self,
        lines: &[Value],
        may_expire: bool,
        records: &BTreeMap<RecordName, Value>,
    ) -> Result<(), String> {
        let mut tickets = Vec::new();
        for (call, line) in self.calls.iter().zip(lines) {
            let record = records.get(&RecordName { partition: format!("{}/runs", self.name), key: call.id.clone() });
            let is_valid = if line["status"] == "completed" {
                tickets.extend(line["value"].as_u64());
                record == Some(&json!({"count": 1}))
            } else {
                line["status"] == "expired" && may_expire && call.start_timeout.is_some() && record.is_none()
            };
            if !is_valid || line["id"] != call.id {
                return Err(format!("call {} of {} has returned {line} and written {record:?}", call.id, self.name));
            }
        }
        tickets.sort_unstable();
        let last = records.get(&RecordName { partition: format!("{}/tickets", self.name), key: "last".to_owned() });
        if lines.len() != self.calls.len() || !tickets.iter().copied().eq(1..=last.and_then(Value::as_u64).unwrap_or(0))
        {
            return Err(format!("the calls of {} have the tickets {tickets:?}, and the last is {last:?}", self.name));
        }
        Ok(())
    }
}
