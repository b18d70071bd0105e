//! A PostgreSQL client that hides nothing, and can send anything.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

pub struct Client {
    socket: BufReader<TcpStream>,
    /// The body of a request to cancel this client's query.
    key: Vec<u8>,
    /// `I`, `T` or `E`, as of the last answer.
    pub status: char,
}

/// What the server said up to its next `ReadyForQuery`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    /// The type of each message.
    pub messages: String,
    /// The bodies of the messages that `COPY` sends, and of those that end commands.
    pub others: Vec<Vec<u8>>,
    /// The name, type and modifier of each column of the last result.
    pub columns: Vec<String>,
    /// Cells are separated by `|`, and a null is `NULL`. One that is not UTF-8 is escaped.
    pub rows: Vec<String>,
    pub error: Option<(String, String)>,
    pub closed: bool,
}

impl Answer {
    pub fn state(&self) -> &str {
        self.error.as_ref().map_or("no error", |(state, _)| state)
    }
}

impl Client {
    pub fn connect(address: &str) -> Client {
        let (client, answer) = Client::start(address, "user\0weir\0database\0weir\0");
        assert_eq!(answer.error, None);
        client
    }

    pub fn start(address: &str, parameters: &str) -> (Client, Answer) {
        let mut client = Client::open(address);
        client.send_raw(&with_length(&[&[0, 3, 0, 0], parameters.as_bytes(), &[0]].concat()));
        let answer = client.answer();
        (client, answer)
    }

    pub fn open(address: &str) -> Client {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Client { socket: BufReader::with_capacity(1 << 16, socket), key: Vec::new(), status: '?' }
    }

    /// The rows of a statement that must succeed.
    #[track_caller]
    pub fn rows(&mut self, sql: &str) -> Vec<String> {
        let answer = self.query(sql);
        assert!(answer.error.is_none() && !answer.closed, "{sql}: {:?}", answer.error);
        answer.rows
    }

    #[track_caller]
    pub fn row(&mut self, sql: &str) -> String {
        let [row] = self.rows(sql).try_into().unwrap();
        row
    }

    /// Checks that `sql` fails with `state`, and that the connection goes on.
    #[track_caller]
    pub fn fails(&mut self, sql: &str, state: &str) {
        let answer = self.query(sql);
        assert!(answer.state() == state && !answer.closed, "{sql:.200}: expected {state}, got {:?}", answer.error);
    }

    pub fn query(&mut self, sql: &str) -> Answer {
        self.send('Q', format!("{sql}\0").as_bytes());
        self.answer()
    }

    /// Sends each statement in the extended protocol, and then one `Sync`.
    pub fn pipeline(&mut self, statements: &[&str]) -> Answer {
        for sql in statements {
            self.send('P', format!("\0{sql}\0\0\0").as_bytes());
            self.send('B', &[0; 8]);
            self.send('E', &[0; 5]);
        }
        self.send('S', &[]);
        self.answer()
    }

    /// Runs `sql` with one parameter, whose type is left open if `kind` is 0.
    pub fn query_with(&mut self, sql: &str, kind: u32, value: &str) -> Answer {
        self.send('P', &[format!("\0{sql}\0\0\x01").as_bytes(), &kind.to_be_bytes()].concat());
        self.send(
            'B',
            &[&[0, 0, 0, 0, 0, 1], &(value.len() as u32).to_be_bytes()[..], value.as_bytes(), &[0, 0]].concat(),
        );
        self.send('D', b"P\0");
        self.send('E', &[0; 5]);
        self.pipeline(&[])
    }

    pub fn send(&mut self, kind: char, body: &[u8]) {
        self.send_raw(&[&[kind as u8], &with_length(body)[..]].concat());
    }

    pub fn send_raw(&mut self, bytes: &[u8]) {
        self.socket.get_mut().write_all(bytes).unwrap();
    }

    /// Returns once the server has handled the request.
    pub fn canceller(&self) -> impl Fn() + use<> {
        let address = self.socket.get_ref().peer_addr().unwrap().to_string();
        let request = with_length(&[&80_877_102u32.to_be_bytes(), &self.key[..]].concat());
        move || {
            let mut other = Client::open(&address);
            other.send_raw(&request);
            assert!(other.answer().closed);
        }
    }

    pub fn answer(&mut self) -> Answer {
        let mut answer = Answer::default();
        while let Some((kind, body)) = self.receive() {
            answer.messages.push(kind);
            answer.others.extend("HdC".contains(kind).then(|| body.clone()));
            match kind {
                'T' => answer.columns = columns(&body[2..]),
                'D' => answer.rows.push(cells(&body[2..])),
                'E' => answer.error = Some((field(&body, b'C'), field(&body, b'M'))),
                'K' => self.key = body,
                'Z' => {
                    self.status = body[0].into();
                    return answer;
                }
                _ => {}
            }
        }
        Answer { closed: true, ..answer }
    }

    fn receive(&mut self) -> Option<(char, Vec<u8>)> {
        let mut header = [0; 5];
        if let Err(error) = self.socket.read_exact(&mut header) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the server neither answers nor hangs up");
            return None;
        }
        let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
        self.socket.read_exact(&mut body).unwrap();
        Some((header[0].into(), body))
    }
}

fn with_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn columns(mut body: &[u8]) -> Vec<String> {
    let mut columns = Vec::new();
    while let Some(end) = body.iter().position(|byte| *byte == 0) {
        let number = |at: usize| i32::from_be_bytes(body[end + at..][..4].try_into().unwrap());
        columns.push(format!("{} {} {}", String::from_utf8_lossy(&body[..end]), number(7), number(13)));
        body = &body[end + 19..];
    }
    columns
}

fn cells(mut body: &[u8]) -> String {
    let mut cells = Vec::new();
    while let Some(length) = body.split_off(..4) {
        cells.push(match usize::try_from(i32::from_be_bytes(length.try_into().unwrap())) {
            Ok(length) => {
                let cell = body.split_off(..length).unwrap();
                String::from_utf8(cell.into()).unwrap_or_else(|_| cell.escape_ascii().to_string())
            }
            Err(_) => "NULL".into(),
        });
    }
    cells.join("|")
}

fn field(body: &[u8], code: u8) -> String {
    let field = body.split(|byte| *byte == 0).find(|field| field.first() == Some(&code)).unwrap();
    String::from_utf8_lossy(&field[1..]).into_owned()
}
