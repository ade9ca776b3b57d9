interface Place {
  /** Set once the work is done. */
  settle?: () => void;
  next?: Place;
}

/** Hands back results in the order of the calls. Web Crypto works on several threads, and finishes in any order. */
export class Turns {
  /** A line is kept only while someone stands in it. */
  readonly #lines = new Map<string, { first: Place; last: Place }>();

  /** Settles as `work` does, but only after all that joined the same line earlier. */
  take<T>(work: Promise<T>, name = ""): Promise<T> {
    const place: Place = {}, line = this.#lines.get(name) ?? { first: place, last: place };
    if (line.last === place) this.#lines.set(name, line);
    else line.last = line.last.next = place;
    return new Promise((resolve) => {
      const done = () => {
        place.settle = () => { resolve(work); };
        let first: Place | undefined = line.first;
        for (; first?.settle; first = first.next) first.settle();
        if (first) line.first = first;
        else this.#lines.delete(name);
      };
      work.then(done, done);
    });
  }
}
