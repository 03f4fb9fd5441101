"""The errors that Corrow raises, and the exit status that each gives the command."""


class Error(Exception):
    """Anything that went wrong in Corrow."""

    exit_status = 1


class InputError(Error):
    """The request or file is wrong. The message gives the place and the cause; nothing was changed."""

    exit_status = 2


class DeniedError(InputError):
    """The credential is unknown, or its role does not allow the request."""


class ConflictError(Error):
    """The write contradicts what is saved. Nothing was changed, but for runs that the message names."""


class RetryableError(Error):
    """The cluster can't answer now. The same call is safe to repeat."""

    exit_status = 75


def consent(value: object, what: str) -> bool:
    """For an option that lifts a safeguard. Any text would count as true, even "no"."""
    if isinstance(value, str):
        raise InputError(f"{what} must be True or False, not {value!r}")
    return bool(value)
