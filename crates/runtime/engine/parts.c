/* All that a program could learn from an object or a symbol, read without running any of its code. `index/reach.rs` walks these. */

/* What a part is, unless it is a property, which has its flags here. `quickjs/parts.rs` has the same list. */
enum { PART_INSIDE = -1, PART_WEAK_ENTRY = -2, PART_SOURCE = -3, PART_UNKNOWN = -4 };
/* Beside a property's flags. */
#define PART_SETTER (1 << 20)
#define PART_UNSET (1 << 21)

struct Parts {
    JSContext *ctx;
    JSValue list;
    uint32_t count;
    bool has_failed;
};

/* It takes the key and the value. */
static void add_part(struct Parts *parts, int kind, JSValue key, JSValue value) {
    if (JS_IsUninitialized(value))
        kind = kind < 0 ? kind : kind | PART_UNSET, value = JS_UNDEFINED;
    JSValue all[] = {js_int32(kind), key, value};
    for (int index = 0; index < countof(all); index++)
        parts->has_failed |= JS_IsException(all[index]) ||
                             JS_DefinePropertyValueUint32(parts->ctx, parts->list, parts->count++, all[index], JS_PROP_C_W_E) < 0;
}

static void add_inside(struct Parts *parts, JSValueConst value) {
    add_part(parts, PART_INSIDE, js_bool(JS_IsUninitialized(value)), js_dup(value));
}

static void add_number(struct Parts *parts, int64_t number) {
    add_inside(parts, js_int64(number));
}

static JSValueConst value_or_null(JSObject *object) {
    return object ? JS_MKPTR(JS_TAG_OBJECT, object) : JS_NULL;
}

static void add_properties(struct Parts *parts, JSObject *object) {
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty key = get_shape_prop(object->shape)[index];
        JSProperty slot = object->prop[index];
        int type = key.flags & JS_PROP_TMASK;
        if (key.atom == JS_ATOM_NULL)
            continue;
        JSValueConst value = type == JS_PROP_GETSET ? value_or_null(slot.u.getset.getter) : type == JS_PROP_VARREF ? *slot.u.var_ref->pvalue : slot.u.value;
        add_part(parts, key.flags, JS_AtomToValue(parts->ctx, key.atom), js_dup(value));
        if (type == JS_PROP_GETSET)
            add_part(parts, key.flags | PART_SETTER, JS_AtomToValue(parts->ctx, key.atom), js_dup(value_or_null(slot.u.getset.setter)));
    }
}

static void add_closure(struct Parts *parts, JSObject *function) {
    JSFunctionBytecode *code = function->u.func.function_bytecode;
    add_part(parts, PART_SOURCE, js_bool(code->is_strict_mode), JS_NewStringLen(parts->ctx, code->source ?: "", code->source ? code->source_len : 0));
    add_inside(parts, value_or_null(function->u.func.home_object));
    for (int index = 0; function->u.func.var_refs && index < code->closure_var_count; index++) {
        if (function->u.func.var_refs[index])
            add_inside(parts, *function->u.func.var_refs[index]->pvalue);
    }
}

static void add_entries(struct Parts *parts, JSMapState *map) {
    struct list_head *link;
    list_for_each(link, &map->records) {
        JSMapRecord *record = list_entry(link, JSMapRecord, link);
        if (!record->empty)
            add_part(parts, map->is_weak ? PART_WEAK_ENTRY : PART_INSIDE, js_dup(record->key), js_dup(record->value));
    }
}

/* A function in C is known by its place in the program. */
static void add_address(struct Parts *parts, void *function) {
    add_number(parts, (char *)function - (char *)add_address);
}

/* A class that is not named here holds something unknown. The embedder's natives are numbered as the app declares things, so
   their numbers are left out. */
static void add_insides(struct Parts *parts, JSObject *object, void *embedders_native) {
    JSContext *ctx = parts->ctx;
    switch (object->class_id) {
    /* No function that returns at once can see into a promise. */
    case JS_CLASS_OBJECT: case JS_CLASS_MODULE_NS: case JS_CLASS_RAWJSON: case JS_CLASS_ITERATOR:
    case JS_CLASS_PROMISE: case JS_CLASS_PROMISE_RESOLVE_FUNCTION: case JS_CLASS_PROMISE_REJECT_FUNCTION:
        break;
    case JS_CLASS_ARRAY: case JS_CLASS_ARGUMENTS:
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            add_inside(parts, object->u.array.u.values[index]);
        break;
    case JS_CLASS_MAPPED_ARGUMENTS:
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            add_inside(parts, *object->u.array.u.var_refs[index]->pvalue);
        break;
    case JS_CLASS_ERROR: case JS_CLASS_NUMBER: case JS_CLASS_STRING: case JS_CLASS_BOOLEAN: case JS_CLASS_SYMBOL:
    case JS_CLASS_DATE: case JS_CLASS_BIG_INT:
        add_inside(parts, object->u.object_data);
        break;
    case JS_CLASS_BYTECODE_FUNCTION: case JS_CLASS_GENERATOR_FUNCTION: case JS_CLASS_ASYNC_FUNCTION: case JS_CLASS_ASYNC_GENERATOR_FUNCTION:
        add_closure(parts, object);
        break;
    case JS_CLASS_C_FUNCTION:
        add_address(parts, object->u.cfunc.c_function.generic);
        add_number(parts, object->u.cfunc.c_function.generic == embedders_native ? 0 : object->u.cfunc.magic);
        break;
    case JS_CLASS_C_FUNCTION_DATA:
        add_address(parts, object->u.c_function_data_record->func);
        add_number(parts, object->u.c_function_data_record->magic);
        for (int index = 0; index < object->u.c_function_data_record->data_len; index++)
            add_inside(parts, object->u.c_function_data_record->data[index]);
        break;
    case JS_CLASS_BOUND_FUNCTION:
        add_inside(parts, object->u.bound_function->func_obj), add_inside(parts, object->u.bound_function->this_val);
        for (int index = 0; index < object->u.bound_function->argc; index++)
            add_inside(parts, object->u.bound_function->argv[index]);
        break;
    case JS_CLASS_PROXY:
        add_inside(parts, object->u.proxy_data->target), add_inside(parts, object->u.proxy_data->handler);
        add_number(parts, object->u.proxy_data->is_revoked);
        break;
    case JS_CLASS_REGEXP:
        add_inside(parts, JS_MKPTR(JS_TAG_STRING, object->u.regexp.pattern));
        add_inside(parts, JS_MKPTR(JS_TAG_STRING, object->u.regexp.bytecode));
        break;
    case JS_CLASS_ARRAY_BUFFER: case JS_CLASS_SHARED_ARRAY_BUFFER: {
        JSArrayBuffer *buffer = object->u.array_buffer;
        add_number(parts, buffer->max_byte_length), add_number(parts, 2 * buffer->detached + buffer->immutable);
        add_part(parts, PART_INSIDE, JS_NULL, js_new_string8_len(ctx, buffer->data ? (char *)buffer->data : "", buffer->byte_length));
        break;
    }
    case JS_CLASS_UINT8C_ARRAY ... JS_CLASS_DATAVIEW:
        add_inside(parts, value_or_null(object->u.typed_array->buffer));
        add_number(parts, object->u.typed_array->offset), add_number(parts, object->u.typed_array->length);
        break;
    case JS_CLASS_MAP ... JS_CLASS_WEAKSET:
        add_entries(parts, object->u.map_state);
        break;
    default:
        /* The embedder's objects stand for functions, which need a `ctx`. */
        if (object->class_id < JS_CLASS_INIT_COUNT)
            add_part(parts, PART_UNKNOWN, JS_NULL, JS_NULL);
    }
}

static JSValue finish_parts(struct Parts *parts) {
    if (!parts->has_failed)
        return parts->list;
    JS_FreeValue(parts->ctx, parts->list);
    return JS_EXCEPTION;
}

/* An array with three elements for each part: its kind, its key and its value. The top level must have been sealed.
   `null` stands for the engine, whose parts are the prototypes that any code can come by. */
JSValue hence_parts(JSContext *ctx, JSValueConst value, void *embedders_native) {
    struct Parts parts = {ctx, JS_NewArray(ctx)};
    if (JS_IsException(parts.list))
        return JS_EXCEPTION;
    if (JS_IsObject(value)) {
        JSObject *object = JS_VALUE_GET_OBJ(value);
        add_number(&parts, object->class_id << 2 | object->extensible << 1 | object->is_constructor);
        add_inside(&parts, value_or_null(object->shape->proto));
        add_properties(&parts, object);
        add_insides(&parts, object, embedders_native);
    } else if (JS_IsSymbol(value)) {
        JSString *symbol = JS_VALUE_GET_PTR(value);
        add_number(&parts, symbol->atom_type);
        add_part(&parts, PART_INSIDE, JS_NULL, JS_AtomToString(ctx, js_get_atom_index(ctx->rt, symbol)));
    } else {
        for (int class = 0; class < JS_CLASS_INIT_COUNT; class++)
            add_inside(&parts, ctx->class_proto[class]);
        for (int kind = 0; kind < JS_NATIVE_ERROR_COUNT; kind++)
            add_inside(&parts, ctx->native_error_proto[kind]);
    }
    return finish_parts(&parts);
}

/* Whose code made an object: 0 for the platform's, 1 for a package's as it loaded, and otherwise 2. */
int hence_maker(JSValueConst value) {
    struct Origin origin = JS_VALUE_GET_OBJ(value)->origin;
    return origin.owner != PACKAGE ? 2 : origin.package != 0;
}

/* Any function leads to `Function`, by a key that no reading of the code could foresee, and compiled code can read any global.
   So while an index's function runs, it may compile only within code for which the walk has counted them all. */

/* In `index/reach.rs`. */
bool hence_opens_globals(const char *code, size_t length, bool is_strict);

static void note_compiler(JSContext *ctx) {
    struct IndexRun *run = &ctx->rt->extras.index_run;
    if (!run->is_running)
        return;
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame && frame != run->caller; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        /* If the function can load an ES module, all the app's code counts. */
        bool is_module = code && code->author.begins_load && !code->author.is_loader;
        if (is_module || (code && code->source && hence_opens_globals(code->source, code->source_len, code->is_strict_mode)))
            return;
    }
    run->has_hidden_compiler = true;
}

void hence_begin_index_run(JSRuntime *rt) {
    rt->extras.index_run = (struct IndexRun){true, .caller = rt->current_stack_frame};
}

/* Whether it has compiled code elsewhere. */
bool hence_end_index_run(JSRuntime *rt) {
    rt->extras.index_run.is_running = false;
    return rt->extras.index_run.has_hidden_compiler;
}
