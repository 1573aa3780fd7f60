//! Seeded programs that change an input of rows and a graph of objects at random between hops.

use meshvm_vm::{InputPart, Machine, Outcome, State, Step, unpack_image};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Partition, Runner, format_result, parse_json};

const SOURCE: &str = "
from meshvm import hop
def main(request):
    rows, seed, objects = request['rows'], request['seed'], [[]]
    def draw_int(limit):
        nonlocal seed
        seed = seed * 48271 % 2147483647
        return seed % limit
    for stop_index in range(30):
        for _ in range(draw_int(4)):
            action, count, row = draw_int(10), draw_int(300), rows[draw_int(len(rows))]
            if action == 0: objects.append([other.get('id') for other in rows[::1 + count % 9]])
            elif action == 1: row[f'key {count % 15}'] = [count, -count / 7, 'é' * count, None][count % 4]
            elif action == 2: row.pop('id', None)
            elif action == 3: objects.append([row, row.items(), dict(row)][count % 3])
            elif action == 4: objects.append([{'name': f'n{index}', 'items': [draw_int(9)]} for index in range(count)])
            elif action == 5: objects.append({draw_int(1000): index << count % 70 for index in range(count)})
            elif action == 6: objects[draw_int(len(objects))] = [draw_int(1 + count**3) - 50 for _ in range(count)]
            elif action == 7: objects = objects[:1 + count % 5]
            elif action == 8: rows.reverse()
            else: [other.update(state=stop_index) for other in rows[count % 7::7]]
        if request['hops']:
            hop('a')
    return [rows, repr(objects)]
";

fn generate_rows(random: &mut StdRng) -> String {
    let fields = [
        r#""carrier": "ups""#,
        r#""weight": 1.5, "is_late": true"#,
        r#""a key longer than a word": "größer als ein Wort", "": """#,
        r#""large": 9223372036854775807, "tiny": 1e-300"#,
        r#""nested": {"items": [1, {}]}"#,
        r#""a": 1, "b": 2, "c": 3, "d": 4, "e": 5, "f": 6, "g": 7, "h": 8, "i": 9, "j": 10, "k": 11, "l": 12"#,
    ];
    let (row_count, variant_count) = (random.random_range(1..400), random.random_range(1..=fields.len()));
    let format_row = |id| format!(r#"{{"id": {id}, {}}}"#, fields[random.random_range(0..variant_count)]);
    (0..row_count).map(format_row).collect::<Vec<_>>().join(",")
}

/// Runs each stop on a new machine, which starts without the input. Returns the outcome and the unpacked images.
fn run_with_remote_input(runner: &Runner, request: &str, random: &mut StdRng) -> (Outcome, Vec<Vec<u8>>) {
    let (input, mut machine, mut images) = (parse_json(request), Machine::new(), Vec::new());
    machine.start(&runner.module, runner.budget, input.clone()).unwrap();
    let mut state = State::default();
    loop {
        let step = machine.run(&mut Partition::new(), random.random_range(1..5000));
        match (machine.get_missing_input(), step) {
            (Some(_), _) if state.input_parts.len() >= 20 => state.input = input.clone(),
            (Some(missing), _) => {
                state.input_parts.push(InputPart::new(missing.range.start, input.slice(missing.range)))
            }
            (None, Step::Hopped(State { image, .. })) => {
                images.push(unpack_image(&image).unwrap());
                let image = if random.random_bool(0.2) { images.last().unwrap().clone().into() } else { image };
                state = State { image, ..State::default() };
            }
            (None, Step::Finished(outcome)) => return (outcome, images),
            (None, Step::Yielded) => continue,
        }
        machine = Machine::new();
        machine.resume_with_parts(&runner.module, runner.budget, &state).unwrap();
    }
}

#[test]
fn outcomes_and_heaps_depend_on_neither_the_input_location_nor_the_image_format() {
    let (mut runner, mut absorbed_count) = (Runner::new(SOURCE), 0);
    let seed_count = std::env::var("SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    for seed in 1..=seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let rows = generate_rows(&mut random);
        let format_request = |hops: bool| format!(r#"{{"seed": {seed}, "hops": {hops}, "rows": [{rows}]}}"#);
        let expected_result = format_result(&runner.run(&format_request(false)));
        let outcome = runner.run(&format_request(true));
        assert_eq!(outcome.error, None, "seed {seed}");
        assert!(format_result(&outcome) == expected_result, "seed {seed}");
        let images = runner.states.iter().map(|state| unpack_image(&state.image).unwrap()).collect();
        assert!(run_with_remote_input(&runner, &format_request(true), &mut random) == (outcome, images), "seed {seed}");
        absorbed_count += u64::from(runner.states[1].input.is_empty());
    }
    assert!((seed_count / 20..seed_count / 2).contains(&absorbed_count), "{absorbed_count}");
}
