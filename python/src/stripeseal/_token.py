import base64
import hmac
import time

_MAX_SUBJECT_SIZE = 256


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >> 7:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def sign_token(
    bucket: str,
    prefix: str = "",
    *,
    access_key: str,
    secret_key: str,
    lifetime: float = 3600,
    subject: str = "",
    whole_bucket: bool = False,
) -> str:
    """Return a query string that lets a viewer read the name `prefix` for `lifetime` seconds. Make no request.

    `whole_bucket` replaces `prefix`. `subject` names the user in the audit log, and the token's holder can read it.
    """
    if not (bucket and access_key and secret_key):
        raise ValueError("bucket, access_key or secret_key is empty")
    if whole_bucket == bool(prefix):
        raise ValueError("a token needs either a prefix or whole_bucket")
    if lifetime <= 0:
        raise ValueError(f"lifetime is {lifetime}, expected a positive number of seconds")
    if (size := len(subject.encode())) > _MAX_SUBJECT_SIZE:
        raise ValueError(f"subject has {size} bytes, expected at most {_MAX_SUBJECT_SIZE}")
    message = bytes([2 if subject else 1]) + _encode_varint(int(time.time() + lifetime))
    for field in [access_key, bucket, prefix, subject] if subject else [access_key, bucket, prefix]:
        message += _encode_varint(len(field.encode())) + field.encode()
    signature = hmac.digest(f"stripeseal token:{secret_key}".encode(), message, "sha256")
    return "stripeseal-token=" + base64.urlsafe_b64encode(message + signature).decode().rstrip("=")
