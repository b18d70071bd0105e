//! Bytes of few different values, in few bits each. A UUID's 36 characters take 23 bytes.

use weir_packed::pack;

use super::block::take_integers;

const MOST_LETTERS: usize = 64;

/// Room to work in.
#[derive(Default)]
pub struct Alphabet {
    numbers: Vec<i64>,
    text: Vec<u8>,
}

impl Alphabet {
    /// Replaces the text from `start` on with how many letters it has, those letters, and each byte's number among them.
    /// If that would gain little, or the text is over `most_bytes`, it says that there are none, and the text follows.
    pub fn pack(&mut self, out: &mut Vec<u8>, start: usize, most_bytes: usize) {
        if out.len() - start > most_bytes {
            return out.insert(start, 0);
        }
        let mut numbers = [0u8; 256];
        out[start..].iter().for_each(|&byte| numbers[usize::from(byte)] = 1);
        let letters = Vec::from_iter((0..=u8::MAX).filter(|&byte| numbers[usize::from(byte)] == 1));
        if letters.is_empty() || letters.len() > MOST_LETTERS.min((out.len() - start) / 8) {
            return out.insert(start, 0);
        }
        (0..).zip(&letters).for_each(|(number, &letter)| numbers[usize::from(letter)] = number);
        self.numbers.clear();
        self.numbers.extend(out[start..].iter().map(|&byte| i64::from(numbers[usize::from(byte)])));
        out.truncate(start);
        out.push(letters.len() as u8);
        out.extend(letters);
        pack(&self.numbers, out);
    }

    /// Takes a text of that `length` from the front of `bytes`.
    pub fn unpack<'a, 'b: 'a>(&'a mut self, bytes: &mut &'b [u8], length: usize) -> &'a [u8] {
        let count = usize::from(*bytes.split_off_first().expect("a page is whole"));
        let taken = bytes.split_off(..if count == 0 { length } else { count }).expect("a page is whole");
        if count == 0 {
            return taken;
        }
        take_integers(bytes, length, &mut self.numbers);
        self.text.clear();
        self.text.extend(self.numbers.iter().map(|&number| taken[number as usize]));
        &self.text
    }
}
