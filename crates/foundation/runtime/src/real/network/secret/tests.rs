use tokio::net::TcpListener;

use super::*;

const OURS: Realm = Realm::new(1, 7);
/// All that a stranger can learn.
const SAME_MARK: Realm = Realm::new(1, 8);

/// The caller's end, and the listener's.
async fn connection() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), listener.accept().await.unwrap().0)
}

/// Whether the caller believes the listener, and the listener the caller. Each hangs up when it is done.
async fn shake((mut near, mut far): (TcpStream, TcpStream), caller: Realm, listener: Realm) -> (bool, bool) {
    let calling = async move { call(&mut near, caller).await.is_ok() };
    tokio::join!(calling, async move { answer(&mut far, listener).await.is_ok() })
}

#[tokio::test]
async fn each_side_needs_the_secret() {
    assert_eq!(shake(connection().await, OURS, OURS).await, (true, true));
    assert_eq!(shake(connection().await, OURS, SAME_MARK).await, (false, false));
}

#[tokio::test]
async fn a_listener_does_not_take_its_own_proof_for_the_callers() {
    let (mut near, mut far) = connection().await;
    let echo = async {
        near.write_all(&[&GREETING[..], &[0; 16]].concat()).await.unwrap();
        let _: Nonce = read(&mut near).await.unwrap();
        let proof: Proof = read(&mut near).await.unwrap();
        near.write_all(&proof).await.unwrap();
    };
    assert_eq!(tokio::join!(echo, answer(&mut far, OURS)).1.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_stranger_who_is_called_cannot_pass_the_handshake_on() {
    let ((near, mut called), (mut calling, far)) = (connection().await, connection().await);
    let relay = async move { tokio::io::copy_bidirectional(&mut called, &mut calling).await };
    assert_eq!(tokio::join!(shake((near, far), OURS, OURS), relay).0, (false, false));
}
