//! Decides whether a job takes a new call (journal/decisions/call-overload.md).

use std::time::Duration;

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use crate::io::Timestamp;

/// While a job's programs wait longer for their turn or for locks, its new calls are refused.
pub(crate) const CALL_WAIT_MAX: Duration = Duration::from_secs(1);
/// A delay is announced again after this, if it lasts.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// For this long after an announcement, all new calls are refused.
const REFUSAL_DURATION: Duration = Duration::from_millis(500);
/// For this long after the last refusal, a call is also refused if it is only expected to wait too long. Otherwise an
/// overload that continues would fill the queues again during the second in which no call has waited too long.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// A job counts as having calls for this long. A call that waits repeats its request more often.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct JobCalls {
    last_call: Option<Timestamp>,
    last_announcement: Option<Timestamp>,
    last_refusal: Option<Timestamp>,
}

fn is_recent(time: Option<Timestamp>, duration: Duration, now: Timestamp) -> bool {
    time.is_some_and(|time| now - time < duration)
}

#[derive(Default)]
pub(crate) struct CallAdmission(FxHashMap<JobNumber, JobCalls>);

impl CallAdmission {
    /// For each request of a call, also a repeated one.
    pub(crate) fn record_call(&mut self, job: JobNumber, now: Timestamp) {
        self.0.entry(job).or_default().last_call = Some(now);
    }

    pub(crate) fn needs_announcement(&self, job: JobNumber, now: Timestamp) -> bool {
        self.0.get(&job).is_some_and(|calls| {
            is_recent(calls.last_call, IDLE_TIMEOUT, now)
                && !is_recent(calls.last_announcement, ANNOUNCEMENT_INTERVAL, now)
        })
    }

    pub(crate) fn record_delay(&mut self, job: JobNumber, now: Timestamp) {
        let calls = self.0.entry(job).or_default();
        (calls.last_announcement, calls.last_refusal) = (Some(now), Some(now));
    }

    /// Returns whether to store a new call, which would wait `expected_wait` for its start.
    pub(crate) fn admit_call(&mut self, job: JobNumber, expected_wait: Duration, now: Timestamp) -> bool {
        let calls = self.0.entry(job).or_default();
        let is_refused = is_recent(calls.last_announcement, REFUSAL_DURATION, now)
            || (is_recent(calls.last_refusal, OVERLOAD_DURATION, now) && expected_wait > CALL_WAIT_MAX);
        if is_refused {
            calls.last_refusal = Some(now);
        }
        !is_refused
    }

    pub(crate) fn remove_idle_jobs(&mut self, now: Timestamp) {
        self.0.retain(|_, calls| is_recent(calls.last_call.max(calls.last_refusal), IDLE_TIMEOUT, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_wait_refuses_a_call_only_after_a_real_delay() {
        let (at_ms, [job, other_job]) = (|ms| Timestamp(Duration::from_millis(ms)), [1, 2].map(JobNumber));
        let (mut admission, long_wait) = (CallAdmission::default(), 2 * CALL_WAIT_MAX);
        assert!(admission.admit_call(job, long_wait, at_ms(0)));
        admission.record_delay(job, at_ms(1000));
        assert!(admission.admit_call(other_job, long_wait, at_ms(1000)));
        for (time_ms, expected_wait, expected) in [
            (1400, Duration::ZERO, false),
            (1600, Duration::ZERO, true),
            (6000, long_wait, false),
            (10_000, long_wait, false),
            (16_000, long_wait, true),
        ] {
            assert_eq!(admission.admit_call(job, expected_wait, at_ms(time_ms)), expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn only_a_job_with_calls_is_announced() {
        let (mut admission, job, now) = (CallAdmission::default(), JobNumber(1), Timestamp::default());
        assert!(!admission.needs_announcement(job, now));
        admission.record_call(job, now);
        assert!(admission.needs_announcement(job, now));
        admission.record_delay(job, now);
        assert!(
            !admission.needs_announcement(job, now) && admission.needs_announcement(job, now + ANNOUNCEMENT_INTERVAL)
        );
    }
}
