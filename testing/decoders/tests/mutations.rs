//! The cheap form of fuzzing: the same few thousand mutations of each example in every run.

use hence_decoders::TARGETS;
use hence_simnet::Random;

#[test]
fn every_decoder_survives_its_mutated_examples() {
    let mut random = Random::new(1);
    for target in &TARGETS {
        for example in target.examples {
            (target.run)(example);
            for _ in 0..5000 {
                let mut input = example.to_vec();
                (0..random.within(1..5)).for_each(|_| mutate(&mut input, example, &mut random));
                let passed = std::panic::catch_unwind(|| (target.run)(&input)).is_ok();
                assert!(passed, "{} fails on b\"{}\"", target.name, input.escape_ascii());
            }
        }
    }
}

fn mutate(input: &mut Vec<u8>, example: &[u8], random: &mut Random) {
    let (start, from) = (random.below(input.len() + 1), random.below(example.len()));
    let end = input.len().min(start + random.pick(&[0, 1, 1, 1, 4]));
    let replacement = match random.below(5) {
        0 => Vec::new(),
        1 => vec![random.bits() as u8],
        2 => vec![random.below(16) as u8],
        // The largest number, as a length or a count.
        3 => [[0xff; 9].as_slice(), &[1]].concat(),
        _ => example[from..].iter().copied().take(1 + random.below(8)).collect(),
    };
    input.splice(start..end, replacement);
}
