//! Backups, undos and purges beside other writers. The writers act between two requests, so nothing depends on speed.

use std::io::{BufRead, BufReader, Read};

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, CutSettings, HistoryRequest,
    HistoryResponse, JobCursor, JobEntry, JobEvent, JobPhase, JobRequest, JobResponse, OperationRequest,
    OperationResponse, ProgramState, RequestError, Response, ShardId, ShardRequest, UndoMode, UndoRequest,
};
use serde_json::json;

use crate::Bank;
use crate::credits::FIRST_SHARD;
use crate::support::TIMEOUT;

fn is_busy(response: &Response) -> bool {
    matches!(response, Response::Error(RequestError::Busy { .. }))
}

#[test]
fn backup_does_not_page_through_what_follows_its_cut() {
    let bank = Bank::start_with_shards(1);
    for job_id in ["first", "second"] {
        bank.run_credit(job_id, "0").assert_success();
    }
    // This fills the first page.
    bank.import_keys(4000);
    let shards = bank.client.map().all_shards().collect();
    let id = bank.run_rounds_on(shards, CutOpener::new(CutId(1), CutScope::RecordsAndJobs, CUT_TIMEOUT_MAX));
    let read_page = |cursor| match bank.send_request(
        FIRST_SHARD,
        ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::ReadVersion5Jobs(cursor))),
    ) {
        Ok(Response::Operations(OperationResponse::JobPage(page))) => page,
        response => panic!("{response:?}"),
    };
    let first_page = read_page(JobCursor::default());
    let last_page = read_page(first_page.next.clone().unwrap());
    assert_eq!(last_page.next, None);

    bank.write_lines("inputs.jsonl", (0..8000).map(|index| json!({"id": format!("{index:0200}"), "input": "ada"})));
    bank.run_command("run credit.py --job-id first --inputs inputs.jsonl").assert_success();
    assert!(read_page(first_page.next.unwrap()) == last_page, "the history has no end");
    let [expected, actual] = [first_page.entries, read_page(JobCursor::default()).entries]
        .map(|entries| Vec::from_iter(entries.into_iter().filter(|entry| !matches!(entry, JobEntry::History(_)))));
    assert_eq!((actual.len(), actual), (4, expected));
}

#[test]
fn undo_ends_although_more_than_a_page_is_written_between_its_requests() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let job = bank.get_job_number("credits");
    bank.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::CloseJob { job })).unwrap();
    let request = UndoRequest { jobs: vec![job], mode: UndoMode::Revert, start_after: None, page_bytes: 10_000 };
    let has_ended = (0..10).any(|_| {
        bank.import_keys(1000);
        match bank
            .send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request.clone()))))
        {
            Ok(Response::Jobs(JobResponse::History(HistoryResponse::Undo(page)))) => !page.has_more,
            response => panic!("{response:?}"),
        }
    });
    assert_eq!((has_ended, bank.get_cents()), (true, None));
}

#[test]
fn purge_ends_although_more_than_a_part_is_imported_between_its_requests() {
    let bank = Bank::start_with_shards(1);
    for job_id in ["older", "newer"] {
        bank.run_credit(job_id, "0").assert_success();
    }
    bank.import_keys(7000);
    for (job_id, request_count_max) in [("newer", 4), ("older", 10)] {
        let job = bank.get_job_number(job_id);
        bank.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::CloseJob { job })).unwrap();
        let has_ended = (0..request_count_max).any(|_| {
            let response = bank.send_request_once(FIRST_SHARD, &ShardRequest::Jobs(JobRequest::PurgeJob { job }));
            // Small blocks, so that a part exceeds its size by little.
            (0..6).filter(|_| is_busy(&response)).for_each(|_| bank.import_keys(1200));
            response == Response::Done
        });
        assert!(has_ended, "{job_id}");
    }
}

#[test]
fn half_purged_job_refuses_reads_of_its_inputs_also_after_a_restart() {
    let node_arguments = vec!["--memory-budget=32MiB".to_owned()];
    let bank = Bank::start_empty(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    bank.write_program("fail.py", "def main(_):\n raise ValueError()");
    bank.write_lines("inputs.jsonl", (0..2000).map(|index| json!({"id": index, "input": index})));
    assert_eq!(bank.run_command("run fail.py --job-id failed --inputs inputs.jsonl").code, Some(1));
    let job = bank.get_job_number("failed");
    bank.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::CloseJob { job })).unwrap();
    let read_inputs = || {
        let program_ids = (0..2000).map(|index| index.to_string()).collect();
        bank.runtime.block_on(
            bank.connect_client(TIMEOUT / 6)
                .send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::ReadRetainedInputs { job, program_ids })),
        )
    };
    read_inputs().unwrap();
    let mut part_count = 0;
    while let Response::Error(error) =
        bank.send_request_once(FIRST_SHARD, &ShardRequest::Jobs(JobRequest::PurgeJob { job }))
    {
        assert!(matches!(error, RequestError::Busy { .. }), "{error}");
        if error.to_string().contains("are deleted so far") {
            part_count += 1;
            if part_count == 1 {
                bank.test.cluster.kill().unwrap();
                bank.test.cluster.start(TIMEOUT).unwrap();
            }
            assert_eq!(read_inputs().unwrap_err().to_string(), RequestError::JobDeleted.to_string());
        }
    }
    assert!(part_count > 0);
    bank.test.cluster.check_processes().unwrap();
}

#[test]
fn changes_of_programs_whose_home_is_lost_are_listed() {
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    bank.write_program("mark.py", "def main(index):\n hop(str(index))\n put('k', 0)");
    bank.write_lines("inputs.jsonl", (0..100).map(|index| json!({"id": index, "input": index})));
    bank.run_command("run mark.py --job-id marks --inputs inputs.jsonl").assert_success();
    bank.lose_nodes(3);
    let [changes, records] =
        ["job changes marks", "export"].map(|command| bank.run_command(command).assert_success().parse_json_lines());
    assert_eq!(changes.len(), records.len());
    assert!(changes.iter().any(|change| change["id"].is_null()));
}

#[test]
fn shard_defers_cancellations_while_a_cut_is_starting() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let job = bank.get_job_number("credits");
    for request in [ShardRequest::Jobs(JobRequest::CancelJob { job }), ShardRequest::Jobs(JobRequest::CloseJob { job })]
    {
        let response = bank.defer_accesses(FIRST_SHARD, || bank.send_request_once(FIRST_SHARD, &request));
        assert!(is_busy(&response), "{response:?}");
    }
}

/// The job is cancelled after the catalog has reached the cut, and before its data shard has.
#[test]
fn backup_has_no_result_of_a_cancellation_that_its_catalog_lacks() {
    let bank = Bank::start_with_shards(1);
    bank.write_program("endless.py", "def main(_):\n while True: hop('account')");
    bank.write_lines("inputs.jsonl", (0..10).map(|index| json!({"id": index, "input": index})));
    bank.run_command(
        "run endless.py --job-id endless --inputs inputs.jsonl --detach --max-hops 4000000000 --gas 1000000000000000",
    )
    .assert_success();
    let (job, shards) = (bank.get_job_number("endless"), [ShardId::METADATA, FIRST_SHARD]);
    let send_cut_request = |shard, request| {
        bank.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(CutId(1), request))).unwrap()
    };
    let settings = CutSettings { clock: 100, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for shard in shards {
        send_cut_request(shard, CutRequest::Open(settings, CutScope::RecordsAndJobs, Default::default()));
    }
    send_cut_request(ShardId::METADATA, CutRequest::Start);
    // The two requests of `job cancel`.
    bank.runtime.block_on(bank.client.update_job("endless", JobEvent::Advance(JobPhase::Cancelled))).unwrap();
    if !is_busy(&bank.send_request_once(FIRST_SHARD, &ShardRequest::Jobs(JobRequest::CancelJob { job }))) {
        assert_eq!(bank.run_command("job results endless").parse_json_lines().len(), 10);
    }
    send_cut_request(FIRST_SHARD, CutRequest::Start);
    bank.run_command("job cancel endless").assert_success();
    assert_eq!(bank.run_command("job results endless --status cancelled").parse_json_lines().len(), 10);

    let (mut phases, mut states) = (Vec::new(), Vec::new());
    for shard in shards {
        let Response::Operations(OperationResponse::JobPage(page)) =
            send_cut_request(shard, CutRequest::ReadVersion5Jobs(JobCursor::default()))
        else {
            panic!()
        };
        for entry in page.entries {
            match entry {
                JobEntry::Summary(summary) => phases.push(summary.phase),
                JobEntry::Program(_, state) => states.push(state),
                _ => {}
            }
        }
    }
    let result_count = states.iter().filter(|state| matches!(state, ProgramState::Finished { .. })).count();
    assert_eq!((phases, states.len(), result_count), (vec![JobPhase::Open], 10, 0));
}

#[test]
fn undo_reverts_nothing_if_a_stop_exceeds_the_limit_during_its_check() {
    let (bank, slow_shard) = (Bank::start_with_shards(2), ShardId(2));
    let [large, small] = [FIRST_SHARD, slow_shard].map(|shard| bank.find_partition(shard));
    bank.import_records((0..6).map(|key| json!({"partition": large, "key": key, "value": "x".repeat(3 << 20)})));
    bank.import_records([json!({"partition": small, "key": 0, "value": 0})].into_iter());
    bank.write_program("clear.py", "def main(index):\n hop(str(index))\n for key in range(6): delete(str(key))");
    bank.run_command(&format!("run clear.py --job-id clear --id first --input {small}")).assert_success();
    let job = bank.get_job_number("clear");
    let program_id = (0..100).find(|id| bank.client.map().locate_program(job, &id.to_string()) == FIRST_SHARD).unwrap();

    let (mut undo, mut stderr, mut text) = bank.defer_accesses(slow_shard, || {
        let mut undo = bank.test.spawn_client(&["job", "undo", "clear"]);
        let (mut stderr, mut text) = (BufReader::new(undo.stderr.take().unwrap()), String::new());
        stderr.read_line(&mut text).unwrap();
        assert!(text.contains("waiting for shard"), "{text}");
        bank.run_command(&format!("call clear --id {program_id} --input {large}")).assert_success();
        (undo, stderr, text)
    });
    stderr.read_to_string(&mut text).unwrap();
    assert!(undo.wait().unwrap().code() == Some(2) && text.contains("cannot be undone"), "{text}");
    assert_eq!(bank.run_command("export").assert_success().stdout, "");
}

#[test]
fn dry_run_of_an_undo_waits_for_an_atomic_program_that_has_written_the_record() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.write_program(
        "hold.py",
        "@atomic\ndef main(_):\n hop('ada')\n put('balance', 0)\n hop('p')\n while True: pass",
    );
    bank.run_command("run hold.py --input=0 --detach --job-id=hold --gas=1000000000000000").assert_success();
    let has_lock = || {
        let nodes = bank.test.cluster.get_health().nodes;
        Ok(nodes.iter().any(|node| node.gauges.get("stored_footprints") > Some(&0)))
    };
    wait_until("the record is locked", TIMEOUT, has_lock).unwrap();
    // The shard cannot tell this program from one whose decision is in transit.
    let jobs = vec![bank.get_job_number("credits")];
    let request = UndoRequest { jobs, mode: UndoMode::DryRun, start_after: None, page_bytes: 10_000 };
    let response =
        bank.send_request_once(FIRST_SHARD, &ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request))));
    assert!(is_busy(&response), "{response:?}");
    bank.run_command("job cancel hold").assert_success();
    bank.run_command("job undo credits --dry-run").assert_success();
}

#[test]
fn history_of_a_large_stop_has_bounded_blocks() {
    let bank = Bank::start_with_shards(1);
    bank.write_program("fill.py", "def main(_):\n hop('p')\n for key in range(4000): put(str(key), 'x' * 1000)");
    bank.run_command("run fill.py --job-id fill --input 0").assert_success();
    let (jobs, mut cursor, mut lengths) = (vec![bank.get_job_number("fill")], Some(Default::default()), Vec::new());
    while let Some(next) = cursor {
        let request = HistoryRequest::ReadWrites { jobs: jobs.clone(), cursor: next, is_finished: true };
        let response = bank.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::History(request)));
        let Ok(Response::Jobs(JobResponse::History(HistoryResponse::Writes { blocks, next_cursor }))) = response else {
            panic!()
        };
        lengths.extend(blocks.iter().map(|block| block.writes.len()));
        cursor = next_cursor;
    }
    assert!(lengths.iter().sum::<usize>() == 4000 && lengths.iter().all(|&length| length < 300), "{lengths:?}");
    let backup = bank.create_backup("backup");
    let target = Bank::start_with_shards(2);
    target.test.run_client(&["restore", &backup]).assert_success();
    for bank in [bank, target] {
        assert_eq!(bank.run_command("job changes fill").assert_success().parse_json_lines().len(), 4000);
        bank.run_command("job undo fill").assert_success();
        assert_eq!(bank.run_command("export").assert_success().stdout, "");
    }
}

#[test]
fn run_that_is_launching_during_an_undo_names_the_undo() {
    let bank = Bank::start_with_shards(1);
    let inputs = (0..1000).map(|id| format!("{}\n", serde_json::json!({"id": id, "input": "ada"})));
    bank.test.sandbox.write_file("inputs.jsonl", inputs.collect::<String>());
    let run = bank.test.spawn_client(&["run", "credit.py", "--job-id=fees", "--inputs=inputs.jsonl", "--rate=1"]);
    let is_undone = || Ok(bank.get_cents().is_some() && bank.run_command("job undo fees --yes").code == Some(0));
    meshvm_admin::wait_until("the job is undone", crate::support::TIMEOUT, is_undone).unwrap();
    crate::support::wait_for_exit(run).assert_error("`meshvm job undo` has closed the job");
}
