"""The operations of one seed. One follows another, so the model is exact after each."""

import json
import random
import shutil
import subprocess
import time
from collections import Counter
from contextlib import suppress
from copy import deepcopy
from dataclasses import asdict, dataclass
from itertools import count

from .clients import Clients, Refused
from .judge import JOBS, TOTALS, Judge, outcome_of
from .model import DAY_S, SHOPS, Model, Sale, User, added_job, first_job
from .site import NotYet, Site, eventually

USERS = ["ann", "bob", "cy"]
TOPICS = ["north", "south"]
GRANTS = [
    *("read", "produce", "administer", "produce:sales", "produce:s*", "produce:north", "produce:*th"),
    *(f"read:{name}" for name in ["totals", "sums", "events", "sales", "north", "s*", "*th", "Totals", "total"]),
    *("read:theft.*", "read:*.totals", "read:audit.totals"),
]
# A changed user's connections may go on for this long.
GRACE_S = 1
STEPS_A_ROUND = 40


@dataclass
class Moment:
    place: str
    time: str
    model: Model
    users: dict[str, User]
    credentials: str


class Story:
    def __init__(self, seed: int, site: Site) -> None:
        self.draw, self.site, self.began = random.Random(seed), site, int(time.time())
        self.model, self.numbers, self.seen = Model(), count(1), Counter[str]()
        self.users: dict[str, User] = {}
        self.clients: dict[User, Clients] = {}
        self.moments: list[Moment] = []
        self.place = "backup"

    def run(self, rounds: int) -> None:
        job = self.site.write("first.sql", first_job(self.model.totals))
        self.site.begin(f"up --secure --machines 3 --partitions 1 --interval 300ms --job {job}")
        self.sell(self.admin(), age_days=0)
        for name in USERS:
            self.change_user(name)
        for _ in range(rounds):
            with self.site.storm(self.draw.getrandbits(32)):
                for _ in range(STEPS_A_ROUND):
                    self.step()
            self.check()
            self.restore()
            self.check()
        self.seen += Counter(faults=self.site.faults)

    def step(self) -> None:
        weights = {
            self.write: 10,
            self.read: 6,
            lambda: self.change_user(self.draw.choice(USERS)): 4,
            self.change_topic: 6,
            self.change_job: 3,
            self.rename: 1,
            self.name_epoch: 2,
            self.raise_floor: 1,
            self.back_up: 2,
        }
        self.draw.choices(list(weights), list(weights.values()))[0]()

    def note(self, what: str, details: object = "") -> None:
        print(what, details, flush=True)
        self.seen[what] += 1

    def clients_of(self, user: User) -> Clients:
        # A fault changes how often they draw, which must not change the story.
        return self.clients.setdefault(user, Clients(self.site, user, random.Random(repr(user.grants))))

    def admin(self) -> Clients:
        return self.clients_of(self.site.admin())

    def anybody(self) -> Clients:
        return self.clients_of(self.draw.choice([*self.users.values(), self.site.admin()]))

    def read(self) -> None:
        for read in self.draw.sample(Judge(self.anybody(), self.model, self.seen).reads(), 5):
            read()

    def check(self) -> None:
        for user in [self.site.admin(), *self.users.values()]:
            for read in Judge(self.clients_of(user), self.model, self.seen).reads():
                read()

    def write(self) -> None:
        topic, clients = self.draw.choice(sorted(self.model.topics)), self.anybody()
        if topic == "sales":
            self.sell(clients, self.draw.choice([0, 0, 3, 6, 9]))
        else:
            self.send(clients, topic, str(next(self.numbers)))

    def send(self, clients: Clients, topic: str, value: str) -> int | None:
        may, got = clients.user.may("produce", topic), outcome_of(lambda: clients.produce(topic, value))
        self.note(f"record {'taken' if may else 'refused'}", (clients.user, topic, value, got))
        if not may:
            assert "AUTHORIZATION_FAILED" in str(got), f"{clients.user} writes `{topic}`: {got}"
            return None
        assert isinstance(got, int), f"{clients.user} cannot write `{topic}`: {got}"
        self.model.topics[topic].append(value)
        return got

    def sell(self, clients: Clients, age_days: int) -> None:
        """Another connection must then see the sale, on whichever node it is."""
        sale = Sale(self.draw.choice(SHOPS), next(self.numbers), self.began - age_days * DAY_S)
        offset = self.send(clients, "sales", json.dumps(asdict(sale)))
        if offset is not None:
            self.model.sales.append(sale)
            self.model.offset = offset
            self.wait_for(offset)
            Judge(self.admin(), self.model, self.seen).look_up(self.model.totals)

    def wait_for(self, offset: int) -> None:
        waiter = Clients(self.site, self.site.admin(), random.Random(offset))
        waiter.query("SELECT weir.wait_for('sales', 0, %s)", [offset], "SET statement_timeout = '30s'")

    def change_user(self, name: str) -> None:
        former = self.users.pop(name, None)
        producer = former and self.clients_of(former).open_both()
        if former and self.draw.random() < 0.2:
            self.note("user removed", name)
            self.site.command(f"user remove {name}")
        else:
            keeps_password = former is not None and self.draw.random() < 0.5
            password = former.password if former and keeps_password else f"the-password-{next(self.numbers)}"
            user = self.users[name] = User(name, password, tuple(self.draw.sample(GRANTS, self.draw.randint(1, 7))))
            self.note("user changed" if former else "user added", user)
            file = self.site.write("password", password)
            self.site.command(f"user add {name} --replace --rights {','.join(user.grants)} --password-file {file}")
        time.sleep(GRACE_S)
        if former:
            self.try_former(self.clients.pop(former), producer, self.users.get(name))

    def try_former(self, old: Clients, producer: object, user: User | None) -> None:
        """What it had open is of no more use. Its producer logs in again by itself, if the password is the same."""
        heir = user if user and user.password == old.user.password else None
        # Every later reader of those topics would see such a record.
        old.send_in_vain(producer, [topic for topic in self.model.topics if not (heir and heir.may("produce", topic))])
        if old.session is not None and not old.session.closed:
            with suppress(NotYet, Refused):
                raise AssertionError(f"{old.user} still gets {old.query_once('SELECT count(*) FROM epochs')}")
        if not heir:
            assert old.is_locked_out(), f"{old.user} still logs in"
        self.note("former user tried")

    def change_topic(self) -> None:
        topic, model, clients = self.draw.choice(TOPICS), self.model, self.anybody()
        exists = topic in model.topics
        if "administer" not in clients.user.grants:
            got = outcome_of(lambda: clients.set_topic(topic, not exists))
            assert "AUTHORIZATION_FAILED" in str(got), f"{clients.user} manages `{topic}`: {got}"
            self.note("change of a topic refused", topic)
            clients = self.admin()
        if exists:
            self.note("topic deleted", topic)
            if topic in model.trash:
                self.site.command(f"topic purge {topic} --delete", "no such topic")
            clients.set_topic(topic, False)
            model.trash[topic] = model.topics.pop(topic)
        elif topic in model.trash and self.draw.random() < 0.5:
            self.note("topic undeleted", topic)
            self.site.command(f"topic undelete {topic}", "no such topic")
            model.topics[topic] = model.trash.pop(topic)
        else:
            self.note("topic recreated" if topic in model.trash else "topic created", topic)
            clients.set_topic(topic, True)
            model.topics[topic] = []

    def change_job(self) -> None:
        job = self.draw.choice(JOBS)
        if self.model.jobs.pop(job, None):
            self.note("job removed", job)
            self.site.command(f"job remove {job} --delete", "no job")
            if self.draw.random() < 0.5:
                return
        self.note("job added", job)
        factor = self.model.jobs[job] = next(self.numbers) + 1
        file = self.site.write(f"{job}.sql", added_job(factor))
        self.site.command(f"job add {job} --job {file} --interval 500ms", "already")
        self.until(f"SELECT count(*) > 0 FROM {job}.totals")

    def rename(self) -> None:
        old = self.model.totals
        [self.model.totals] = [name for name in TOTALS if name != old]
        self.note("view renamed", self.model.totals)
        self.site.command(f"upgrade --job {self.site.write('first.sql', first_job(self.model.totals))} --drop {old}")
        self.until(f"SELECT count(*) > 0 FROM {self.model.totals}")

    def name_epoch(self) -> None:
        self.note("epoch named")
        if self.model.named:
            self.site.command("epoch drop month", "no epoch")
        self.site.command("epoch keep month", "already")
        self.model.named = self.model.tables()

    def raise_floor(self) -> None:
        days = self.draw.choice([2, 5, 8])
        self.note("floor raised", days)
        self.site.command(f"table retain events --by at --for {days}days --delete")
        self.model.floor = max(self.model.floor, self.began - days * DAY_S - DAY_S // 2)
        self.until(f"SELECT count(*) > 0 FROM weir.table_floors WHERE floor_seconds >= {self.model.floor}")

    def until(self, sql: str) -> None:
        def attempt() -> None:
            if (got := outcome_of(lambda: self.admin().query(sql))) != [(True,)]:
                raise NotYet(f"{sql}: {got}")

        eventually(attempt)

    def back_up(self) -> None:
        self.note("backup")
        self.site.command(f"backup --to {self.place} --keep 1s:1day")
        saved = shutil.copytree(self.site.credentials, self.site.folder / f"credentials-{next(self.numbers)}")
        moment = Moment(self.place, self.listed(self.place)[-1], deepcopy(self.model), dict(self.users), saved.name)
        self.moments.append(moment)

    def listed(self, place: str) -> list[str]:
        command = [str(self.site.program), "restore", "--from", place, "--list", "--json"]
        listed = json.loads(subprocess.check_output(command, cwd=self.site.folder))
        return [moment["time"] for moment in listed["moments"]]

    def restore(self) -> None:
        """Any moment of any incarnation, with the users of then or of now."""
        self.back_up()
        # A schedule keeps one moment of each second.
        moment, now = self.draw.choice(self.moments), self.moments[-1]
        if moment.time not in self.listed(moment.place):
            moment = now
        logins, last_offset = self.draw.choice([moment, now]), self.model.offset
        self.note("newest moment restored" if moment is now else "older moment restored", (moment, logins.users))
        self.site.command("down")
        shutil.rmtree(self.site.folder / "cluster")
        self.site.begin(f"restore --from {moment.place} --at {moment.time} --credentials {logins.credentials}")
        self.model, self.users, self.clients = deepcopy(moment.model), dict(logins.users), {}
        self.place = f"backup-{next(self.numbers)}"
        for user in now.users.values():
            if user.name not in self.users or self.users[user.name].password != user.password:
                assert self.clients_of(user).is_locked_out(), f"{user} logs in"
        self.sell(self.admin(), age_days=0)
        if last_offset > moment.model.offset and moment.place == now.place:
            assert outcome_of(lambda: self.wait_for(last_offset)) == "72000", "a lost record is said to be covered"
            self.note("wait for a lost record refused")
