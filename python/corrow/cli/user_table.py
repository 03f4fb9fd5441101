"""The users, with their roles, own datasets and quotas."""

from corrow.database import Database
from corrow.display import size, text_table


def user_table(db: Database) -> str:
    found = db.read("users")
    rights = found.get("rights", {})
    rows = [[name, role] for name, role in sorted(found["users"].items())]
    for row in rows if rights else []:
        own = rights.get(row[0], {"write": [], "quota": None})
        row += [" ".join(own["write"]), size(own["quota"]) if own["quota"] else ""]
    return text_table(["user", "role", *(["owns", "quota"] if rights else [])], rows)
