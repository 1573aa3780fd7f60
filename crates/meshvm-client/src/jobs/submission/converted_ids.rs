//! The ids of a table are converted from its cells, so one row can have had another id: in an earlier release, or in a
//! decimal column of another scale. A run that could repeat such a row is refused without `--add-programs`.

use meshvm_formats::NameDecimals;
use meshvm_protocol::JobRecord;
use rustc_hash::FxHashSet;

use super::overlap::Comparison;
use crate::{ClientError, Result};

/// The format version of the first release that converts each cell of a table to an id as this one does.
const CONVERSION_FORMAT_VERSION: u32 = 4;

/// Returns `id` without the zeros that end its fractions, and without a point that has no digit left. If other digits may
/// follow a fraction, it removes each point with all zeros among the digits after it.
fn trim_fractions(id: &str, decimals: NameDecimals) -> String {
    let mut parts = id.split('.');
    let mut trimmed = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (digits, rest) =
            part.split_at(part.find(|character: char| !character.is_ascii_digit()).unwrap_or(part.len()));
        if decimals == NameDecimals::Undelimited {
            trimmed.extend([&digits.replace('0', ""), rest]);
            continue;
        }
        let fraction = digits.trim_end_matches('0');
        trimmed.extend([if fraction.is_empty() && !digits.is_empty() { "" } else { "." }, fraction, rest]);
    }
    trimmed
}

impl Comparison<'_> {
    pub(super) fn has_earlier_conversion(&self, job: &JobRecord) -> bool {
        self.inputs.is_table() && job.created_format_version < CONVERSION_FORMAT_VERSION
    }

    /// Refuses the run if it has an id that `job` lacks, whose row `job` may have under another id.
    pub(super) async fn check_converted_ids(&self, job: &JobRecord) -> Result<()> {
        let is_earlier = self.has_earlier_conversion(job);
        if self.may_add_programs || !(is_earlier || self.inputs.has_scaled_ids()) {
            return Ok(());
        }
        if self.inputs.get_url_inputs().is_some() {
            return self.check_url_submission(job).await;
        }
        let (mut new_ids, mut other_ids) = (FxHashSet::from_iter(self.inputs.iter_ids()), FxHashSet::default());
        let decimals = self.inputs.classify_decimals();
        let mut visit_id = |id: &String| {
            if !new_ids.remove(id) && !is_earlier && !self.inputs.contains(id) {
                other_ids.insert(trim_fractions(id, decimals));
            }
        };
        for is_closed in [false, true] {
            for submission in self.client.list_submissions(job, is_closed).await? {
                if submission.key == self.opening.key {
                    return Ok(());
                }
                for address in self.wait_for_ids(job, &submission).await?.unwrap_or_default() {
                    let ids = self.client.read_id_block((&job.name, job.number), address).await?;
                    ids.iter().flatten().for_each(&mut visit_id);
                }
            }
        }
        if job.program.is_none() || job.accepts_calls {
            self.client.list_launches(job.number).await?.keys().for_each(visit_id);
        }
        let is_doubtful =
            |id: &&String| new_ids.contains(id) && (is_earlier || other_ids.contains(&trim_fractions(id, decimals)));
        let Some(id) = self.inputs.iter_ids().find(is_doubtful) else { return Ok(()) };
        let cause = match is_earlier {
            true => "An earlier release created it, which may have read other ids from the same rows",
            false => "It has that id with other trailing zeros, so the scale of a decimal column has changed",
        };
        Err(ClientError::InvalidArgument(format!(
            "job {:?} has other program ids, and not {id:?}. {cause}; those rows would run twice. No program was \
             launched. Omit the rows that the job has run, which `job results` lists, and pass --add-programs.",
            job.name
        )))
    }

    /// The client does not have the ids of a URL, so it knows only whether `job` has exactly these.
    async fn check_url_submission(&self, job: &JobRecord) -> Result<()> {
        if self.client.find_submission(&job.name, self.opening.key).await?.is_some() {
            return Ok(());
        }
        Err(ClientError::InvalidArgument(format!(
            "job {:?} has other program ids. They may come from the same rows, with another scale of a decimal column or by \
             the conversion of an earlier release; those rows would run twice. No program was launched. Run a local copy of \
             the files, whose ids can be compared, or omit the rows that the job has run and pass --add-programs.",
            job.name
        )))
    }
}

#[test]
fn ids_that_differ_only_in_their_scale_are_equal_when_trimmed() {
    for (id, expected) in
        [("a/12.500", "a/12.5"), ("10.00/1.0x", "10/1x"), ("100", "100"), ("a.b.", "a.b."), ("0.050", "0.05")]
    {
        assert_eq!(trim_fractions(id, NameDecimals::Delimited), expected);
    }
}
