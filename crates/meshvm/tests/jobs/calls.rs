//! `POST /v1/call` and `meshvm call`.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use meshvm_admin::wait_until;
use meshvm_client::ClientError;
use meshvm_protocol::{JobEvent, JobPhase, JobRequest, RequestError, ShardRequest};
use serde_json::{Value, json};

use crate::lifecycle::connect_client;
use crate::listing::list_fields;
use crate::repeats::{get_status, run_command};
use crate::support::{TIMEOUT, TestCluster, send_request};
use crate::{run_job, start_cluster};

const TICKET_SOURCE: &str = "
from meshvm import get, hop, put

def main(hop_count):
    for index in range(hop_count):
        hop('detour/' + str(index % 7))
    hop('tickets')
    put('last', (get('last') or 0) + 1)
    return get('last')
";

fn send_call(cluster: &TestCluster, node_index: usize, body: Value) -> (u16, Value) {
    let (status, response) = send_request(cluster, node_index, "POST /v1/call", &body.to_string());
    (status, response.parse().unwrap())
}

#[test]
fn concurrent_and_repeated_calls_run_once_while_a_node_is_killed() {
    let cluster = &start_cluster(&[]);
    let create_body =
        |id: usize| json!({"job_id": "tickets", "source": TICKET_SOURCE, "id": id.to_string(), "input": 3});
    assert_eq!(send_call(cluster, 0, create_body(0)).1["value"], 1);
    let tickets: Vec<Vec<_>> = std::thread::scope(|scope| {
        // Two callers send each id, to different nodes.
        let spawn_caller = |index: usize| {
            let get_ticket = move |id| send_call(cluster, index % 2, create_body(id)).1["value"].as_u64().unwrap();
            scope.spawn(move || (index / 2 * 100..).take(100).map(get_ticket).collect())
        };
        let callers: Vec<_> = (0..8).map(spawn_caller).collect();
        let has_progress = || Ok(get_status(cluster, "tickets")["finished_count"].as_u64() > Some(10));
        wait_until("some calls have finished", TIMEOUT, has_progress).unwrap();
        cluster.cluster.nodes()[2].kill().unwrap();
        callers.into_iter().map(|caller| caller.join().unwrap()).collect()
    });
    assert!(tickets.chunks(2).all(|pair| pair[0] == pair[1]));
    let mut distinct_tickets: Vec<_> = tickets.into_iter().step_by(2).flatten().collect();
    distinct_tickets.sort_unstable();
    assert_eq!(distinct_tickets, Vec::from_iter(1..=400));
    assert_eq!(list_fields(cluster, "", "id outcome launched_count"), json!([["tickets", "completed", 400]]));

    let get_status_code = |job_id, input| send_call(cluster, 0, json!({"job_id": job_id, "id": "0", "input": input})).0;
    assert_eq!(
        [get_status_code("tickets", 3), get_status_code("tickets", 4), get_status_code("other", 3)],
        [200, 409, 404]
    );
    for (source, expected) in [("def main(request): pass", 409), ("import os", 422)] {
        let body = json!({"job_id": "tickets", "source": source, "id": "0", "input": 3});
        assert_eq!(send_call(cluster, 0, body).0, expected);
    }
    run_command(cluster, "job delete tickets").assert_success();
    assert_eq!(get_status_code("tickets", 3), 410);
}

#[test]
fn call_outlasts_the_poll_timeout() {
    let cluster = start_cluster(&[]);
    let body = json!({"job_id": "a", "source": TICKET_SOURCE, "id": "1", "input": 1_u64 << 40, "max_hops": u32::MAX});
    std::thread::scope(|scope| {
        let caller = scope.spawn(|| send_call(&cluster, 0, body));
        wait_until("the program has run for 3 s", TIMEOUT, || {
            let profile: Value = send_request(&cluster, 1, "GET /v1/jobs/a/profile", "").1.parse()?;
            Ok(profile["oldest_running_programs"][0]["elapsed_us"].as_u64() > Some(3_000_000))
        })
        .inspect(|()| assert!(!caller.is_finished()))
        .map_or_else(|_| cluster.cluster.kill().unwrap(), |()| drop(run_command(&cluster, "job cancel a")));
        assert_eq!(caller.join().unwrap().1["status"], "cancelled");
    });
}

#[test]
fn repeated_call_finds_its_result_among_many() {
    let cluster = TestCluster::start(meshvm_admin::ClusterOptions {
        shard_count: Some(1),
        ..meshvm_admin::ClusterOptions::new(3)
    });
    cluster.sandbox.write_file("counter.py", crate::COUNTER_SOURCE);
    crate::write_inputs(&cluster, &[0; 11_000]);
    run_job(&cluster, "--job-id a").assert_success();
    for id in ["0000", "5500", "10999"] {
        let finished = run_command(&cluster, &format!(r#"call a --id {id} --input {{"stop_count":0}}"#));
        assert_eq!(finished.assert_success().parse_json()["id"], id);
    }
    assert_eq!(get_status(&cluster, "a")["launched_count"], 11_000);
}

#[test]
fn call_does_not_return_a_replaced_result_while_its_job_is_deleted() {
    let cluster = start_cluster(&[]);
    let body = json!({"job_id": "a", "source": "def main(request): 1 / 0", "id": "1", "input": 0});
    assert_eq!(send_call(&cluster, 0, body.clone()).1["status"], "failed");
    cluster.sandbox.write_file("corrected.py", "def main(request): pass");
    run_command(&cluster, "job retry a corrected.py").assert_success();
    assert_eq!(send_call(&cluster, 0, body.clone()).1["status"], "completed");
    // The requests of a deletion that stops after the retry's purge.
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        let deletion = || JobEvent::Advance(JobPhase::Deleting);
        let retry_id = client.update_job("a", deletion()).await.unwrap().retries[0].name.clone();
        let job = client.update_job(&retry_id, deletion()).await.unwrap().number;
        for request in
            [ShardRequest::Jobs(JobRequest::CloseJob { job }), ShardRequest::Jobs(JobRequest::PurgeJob { job })]
        {
            client.send_request(client.map().locate_program(job, "1"), request).await.unwrap();
        }
    });
    assert_eq!(send_call(&cluster, 0, body).0, 410);
}

/// Pauses a trace and a profile at each of their first awaits, while a deletion purges the retry.
#[test]
fn trace_and_profile_do_not_omit_a_retry_while_their_job_is_deleted() {
    let cluster = start_cluster(&[]);
    cluster.sandbox.write_file("failing.py", "def main(request): 1 / 0");
    cluster.sandbox.write_file("corrected.py", "def main(request): pass");
    let (runtime, client) = connect_client(&cluster);
    for poll_count in 1..=6 {
        let job_id = &format!("job-{poll_count}");
        assert_eq!(run_command(&cluster, &format!("run failing.py --job-id {job_id} --id 1 --input 0")).code, Some(1));
        run_command(&cluster, &format!("job retry {job_id} corrected.py")).assert_success();
        runtime.block_on(async {
            let finished_count = client.profile_job(job_id).await.unwrap().finished_count;
            let mut trace = Box::pin(client.trace_program(job_id, "1"));
            let mut profile = Box::pin(client.profile_job(job_id));
            let (early_trace, early_profile) =
                (poll_future(&mut trace, poll_count).await, poll_future(&mut profile, poll_count).await);
            let deletion = || JobEvent::Advance(JobPhase::Deleting);
            let retry_id = client.update_job(job_id, deletion()).await.unwrap().retries[0].name.clone();
            let job = client.update_job(&retry_id, deletion()).await.unwrap().number;
            for request in
                [ShardRequest::Jobs(JobRequest::CloseJob { job }), ShardRequest::Jobs(JobRequest::PurgeJob { job })]
            {
                client.send_request(client.map().locate_program(job, "1"), request).await.unwrap();
            }
            let trace = if let Some(trace) = early_trace { trace } else { trace.await };
            let profile = if let Some(profile) = early_profile { profile } else { profile.await };
            let outcomes = [
                trace.map(|trace| trace.error.is_none()),
                profile.map(|profile| profile.finished_count == finished_count),
            ];
            let is_valid =
                |outcome: &_| matches!(outcome, Ok(true) | Err(ClientError::Refused(RequestError::JobDeleted)));
            assert!(outcomes.iter().all(is_valid), "after {poll_count} polls: {outcomes:?}");
        });
    }
}

/// Returns `None` if `future` is pending after `poll_count` polls.
async fn poll_future<F: Future + Unpin>(future: &mut F, mut poll_count: usize) -> Option<F::Output> {
    poll_fn(|context| {
        poll_count -= 1;
        match Pin::new(&mut *future).poll(context) {
            Poll::Pending if poll_count == 0 => Poll::Ready(None),
            poll => poll.map(Some),
        }
    })
    .await
}

#[test]
fn overloaded_job_refuses_http_calls_and_expires_those_of_the_command_line() {
    let cluster = &start_cluster(&[]);
    let holder = "from meshvm import atomic, hop, put\n@atomic\ndef main(request):\n    hop('tickets')\n    put('last', 0)\n    \
                  while True: hop('elsewhere')";
    cluster.sandbox.write_file("holder.py", holder);
    let limits = format!("--max-hops {} --gas {}", u32::MAX, 1_u64 << 60);
    run_command(cluster, &format!("run holder.py --input 0 --job-id holder --detach {limits}")).assert_success();
    let create_body = |id: &str| json!({"job_id": "tickets", "source": TICKET_SOURCE, "id": id, "input": 0});
    wait_until("the holder has its lock", TIMEOUT, || {
        let profile: Value = send_request(cluster, 1, "GET /v1/jobs/holder/profile", "").1.parse()?;
        Ok(profile.to_string().contains("elsewhere"))
    })
    .unwrap();
    std::thread::scope(|scope| {
        let (sender, refusals) = std::sync::mpsc::channel();
        // Each call waits for the lock, until one is refused.
        let mut callers = Vec::new();
        let refusal = (0..300).find_map(|index| {
            let (sender, body) = (sender.clone(), create_body(&index.to_string()));
            callers.push(scope.spawn(move || sender.send(send_call(cluster, index % 3, body))));
            refusals.recv_timeout(std::time::Duration::from_millis(300)).ok()
        });
        let expired = run_command(cluster, "call tickets --id late --input 0 --start-timeout 0.5");
        run_command(cluster, "job cancel holder").assert_success();
        callers.into_iter().for_each(|caller| caller.join().unwrap().unwrap());
        let (status, body) = refusal.unwrap();
        assert_eq!((status, &body["error"]["code"]), (429, &json!("overloaded")));
        assert_eq!(expired.parse_json()["status"], "expired");
        let completed_count = refusals.try_iter().filter(|(status, _)| *status == 200).count();
        assert_eq!(
            get_status(cluster, "tickets")["status_counts"],
            json!({"completed": completed_count, "expired": 1})
        );
        run_command(cluster, "job retry tickets").assert_success();
        assert_eq!(run_command(cluster, "call tickets --id late --input 0").parse_json()["value"], completed_count + 1);
    });
    for start_timeout in [json!(0), json!(-1), json!(1e300), json!("soon")] {
        let body = json!({"job_id": "tickets", "id": "invalid", "input": 0, "start_timeout": start_timeout});
        assert_eq!(send_call(cluster, 0, body).0, 400);
    }
}
